# A short overload leaves a long queue

Id: N55. Status: open.

Found by: the fix of [T2](overload-outlasted-its-cause.md), which left it.

**How it shows.** A simulated client offered three times a server's capacity for 20 s, and then half of it. Ten seconds later a write still took 30 s.

**Cause.** A client lets a queue of half its timeout stand until an overload has lasted for a whole timeout, so that the backlog of a slow recovery is not refused. No fix has been tried.

**Test.** The client's `OverloadTest` has the expected failure.
