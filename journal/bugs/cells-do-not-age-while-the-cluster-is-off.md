# Cells do not age while the whole cluster is off

Id: N24. Status: stated in the manual, not fixed.

Found by: a review of [the cluster's time](../decisions/cluster-time.md), by reading.

**How it shows.** A cell with a limit of five minutes is still returned after an outage of two hours, though every clock is right. It lasts for up to one more limit.

**Cause.** Age is running time. Only wall clocks could say how long the outage was, and clocks that all start ahead look the same. To trust them would expire cells early, which cannot be undone.

**A failed attempt.** A cold start took its running time from most wall clocks. The test below then passed, and `RunningTimeTest.aMachineThatStartsWithItsClockAheadLosesNothingHoweverLongThatLasts` lost an acknowledged increment.

**Why no fix keeps the guarantees.** In one run the cluster is off for two hours. In another it is off for a second, and every wall clock, the clients' too, comes back two hours ahead. Monotonic clocks begin afresh with their kernels, so every stored byte, reading and message is the same in both, and so is the answer to a read.
This test wants the cell gone. The guarantee that no wrong wall clock expires a server's cell early wants it there. To hide it only until the clocks are mended would break the guarantee that an expired cell never comes back.

**Test.** `RunningTimeTest.aCellExpiresOnceTheClusterHasRunForItsLimitHoweverLongItWasOff` asserts the stated bound, from both sides.
