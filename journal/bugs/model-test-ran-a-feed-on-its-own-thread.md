# A model test ran a map's feed on its only thread, and hung

Status: fixed. The fault was the test's, and CI found it.

**How it showed.** `ReassignmentModelTest` timed out after five minutes on a very busy machine. That looked like starvation, but its log had one gap, in seed 8, which ended with the time-out's interrupt. A second run stood at the same seed, and its stack showed why.

**Cause.** A term that begins with a lost rack now [starts its tables' feeds](../decisions/takeover-in-a-blackout.md) unasked. A feed is a loop on a thread of its own, which waits for the core. `InstantWorld` runs all threads' work on the caller's thread, so the feed waited for a core that could not run. Until then only a follower had started a feed, and that world has none.

**Fix.** `InstantWorld` gives a feed's loop no turn. The test's seeds, events, checks and limit are the same, and its 300 seeds take 18 s. The simulation has threads, and runs the feeds.

**Test.** `ReassignmentModelTest` itself.
