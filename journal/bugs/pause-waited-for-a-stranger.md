# A drill's pause waited for a process that was not its own

Id: none (a fault of the harness). Status: fixed.

Found by: a run of the drills.

**How it showed.** One run of chaos on two cores, with seed 11627574, ended with "a node was paused and has not stopped". Its logs were not kept.

**Cause.** Faults overlap, so chaos often pauses a node that it has just killed. No signal goes to a dead process. But the wait for the pause
looked the node's old id up in `/proc`, without asking whether the node still lived. Linux gives that id to a new process *or thread*, and with 32,768 ids and
dozens of JVMs they come round often. The harness then waited 60 s for a stranger to stop.

**Fix.** `OsProcess.isStill` counts a process that has ended as still. Java's handle knows the time of the start, so a new owner of the id does not fool it.

**Test.** `OsProcessTest.aDeadNodeIsStillThoughItsIdHasGoneToARunningProcess`, seen to fail without the fix. In a namespace where the next id can be chosen, we also killed a real process, gave its id to
a thread and paused it. That gave the same message after 60 s, and with the fix it returned at once.

**What is not known.** That this was the cause in the one run is an inference: it is the only way that we found to get the message without a disk that hangs for a minute.

**Cost.** None. The product is not involved.

## Attempts to break it

An independent reviewer read the change, and found it [as strict as before](../changed-checks.md).
