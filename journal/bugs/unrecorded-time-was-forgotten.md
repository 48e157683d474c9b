# Time that was served but not recorded was forgotten after a full stop

Id: CN10. Status: open.

Found by: an independent test of the fixes after `67bf8071`, on real processes.

## What a user saw

Servers served for 60 s with no coordinator and no catalog, and then everything crashed. Afterwards, cells that had expired unread showed for about that much longer than the outage explains. Cells that a read had found expired stayed gone.

## Cause, and what a fix needs

A cold start goes on from the last recorded time. Before the fix of SR4 such tables were refused meanwhile, which was worse. A cold start could go on from the latest time in the logs that it replays. That has not been tried.

`RunningTimeTest.timeThatWasServedButNotRecordedStillCountsAfterAFullStop` is marked as a known bug.
