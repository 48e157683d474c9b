# Cells do not age while the whole cluster is off

Id: N24. Status: open.

Found by: a review of [the cluster's time](../decisions/cluster-time.md), by reading.

**How it shows.** A cell with a limit of five minutes is still returned after an outage of two hours, though every clock is right. It lasts for up to one more limit.

**Cause.** Age is running time. Only wall clocks could say how long the outage was, and clocks that all start ahead look the same. To trust them would expire cells early, which cannot be undone. No fix has been tried.

**Test.** `RunningTimeTest.whatPassedItsLimitOnAgeWhileTheClusterWasOffIsNotReturned` is the expected failure.
