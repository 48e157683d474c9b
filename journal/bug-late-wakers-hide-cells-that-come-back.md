# Servers that wake after a cold start hide cells that come back

Id: C41. Status: open.

Found by: a tester, with real processes, who attacked the fix of [C24](bug-late-wakers-aged-new-cells.md).

## What a user sees

Three servers and the coordinator are paused for 26 s. One server is restarted. The coordinator wakes, makes a cold start, and is killed. The other two servers wake, and hide a cell that lives 25 s. When a coordinator starts, the cell is back (2 runs of 2). Every clock is right.

## Cause

The cold start is made while the two sleepers are not fenced. They bear out each other's gap, mark the time in the folder of the former cold start, which nobody reads any more, and hide cells by it. When they hear of the cold start, `ServerClock.adjust` takes their running time back by the pause.

## Left to try

Make no cold start until every server that has not been heard is fenced, and read the marks after that. Or let a mark count only if no later cold start is in storage. Neither has been tried.

## Test

None yet. We staged the same faults in virtual time, with the coordinator awake for 0.5 to 7 s, and the cell did not come back. We do not know what that staging lacks. It ran with the fixes for C27 and C28, which the tester did not have.
