# Servers that wake after a cold start hide cells that come back

Id: C41. Status: fixed.

Found by: a tester, with real processes, who attacked the fix of [C24](late-wakers-aged-new-cells.md).

## How it showed

Three servers and the coordinator are paused for 26 s. One server is restarted. The coordinator wakes, makes a cold start, and is killed. The other two servers wake, and hide a cell that lives 25 s. When a coordinator starts, the cell is back (2 runs of 2). Every clock is right.

## Cause

The cold start is made while the two sleepers are not fenced. They bear out each other's gap, mark the time in the folder of the former cold start, which nobody reads any more, and hide cells by it. When they hear of the cold start, `ServerClock.adjust` takes their running time back by the pause.

## Fix

The second of [the invariants](../decisions/cluster-time.md#four-invariants). Before a cold start the coordinator leaves a name under `cold-starts/`, and then reads the marks once more. A server looks there after each mark.
So either the cold start counts the mark, or the server does not. It then refuses tables with a limit on age until it hears of the cold start.

## Test

`RunningTimeTest.serversThatWakeJustAfterAColdStartHideNothingThatComesBack`. [What it cost](../decisions/cluster-time.md#what-the-invariants-cost) is told with the design.

**Weighed and not built.** Making no cold start until every silent server is fenced. One log that cannot be fenced would then keep every shard offline.

The tester's case was run again with real processes. The read now waits until a coordinator is back, and then finds the cell, which is late by the pause and was never hidden.
