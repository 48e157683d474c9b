# A takeover passed over the twin's last records

Id: TL4. Status: fixed.

Found by: [an independent test of the twin log](../runs/twin-log-and-giving-up.md), as a lead from reading. It was staged later, in the simulation.

**How it showed.** One log's disks went back in time, and its twin was whole. A taker fenced the logs, raised the counter and died before it had written anything. The next coordinator started with 2 records of 10, or with none, and reported nothing.

**Cause.** A reader that meets the end of a fenced log goes on to the next generation. A takeover fenced both logs, and chose the longer, only from the generation that its reader had reached. That an earlier log had ended too soon showed only when a later entry did not follow on, and the empty generation had none.

**Fix.** A takeover whose reader is past the last generation in which it has read a new entry goes back to its ledger's position. So it compares both logs of every generation whose end no later entry vouches for.

To compare the two at each end, while following, would need a fence of the other log from a standby, which can block or be out of reach. Only a takeover acts on the result, so only a takeover compares.

**Test.** `TwinLogTest.norDoesItBehindTheEmptyGenerationOfATakerThatFailed` was seen to fail in both cases in which the log is the short one.

**Cost.** After a failed taker, the next fences one or two generations more. They are usually fenced already.

**A lead that held.** Starved nodes poll less often, and we feared that this widens [the quarter of a second](two-old-disks-look-like-a-shorter-log.md) in which old disks go unnoticed. A starved catalog does record only every half second, but it says so, and the keepers are told at the usual pace. `OldDisksTest.alsoOnNodesThatAreShortOfProcessors` passed with no change, from the moment at which starvation begins. It shows only what nodes *choose* to put off: work takes no time in the simulation.
