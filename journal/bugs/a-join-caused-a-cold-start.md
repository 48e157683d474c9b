# The return of a second machine stopped tables with a limit on age for some seconds

Id: C47. Status: fixed.

Found by: a tester, with real processes, who attacked the fix of [C29](paused-servers-age-what-a-suspended-one-stamped.md), which had brought it in.

A server joined a cluster whose only other server was on the coordinator's machine. Tables with a limit on age stopped for 3 to 5 s, until a needless cold start.

**Cause.** The coordinator made two answers to a join, and sent the second. The first counted the new machine as one that has the time, so the second withheld it.

**Fix.** It makes one answer. **Test.** `RunningTimeTest.theReturnOfASecondMachineNeedsNoColdStart`.

**Limit.** By reading, the same wait follows if that answer is lost.
