# Time that was served but not recorded was forgotten after a full stop

Id: CN10. Status: fixed, from cluster version 10.

Found by: an independent test of the fixes after `67bf8071`, on real processes.

## What a user saw

Servers served for 60 s with no coordinator and no catalog, and then everything crashed. Afterwards, cells that had expired unread showed for about that much longer than the outage explains. Cells that a read had found expired stayed gone.

## Cause

A cold start goes on from the last time that a coordinator recorded or a server marked. A mark was a name in storage, which needs the catalog. Before the fix of SR4 such tables were refused meanwhile, which was worse.

## Fix

A server that serves can append to its log. So once the time has gone unrecorded for 3 s, each entry begins with a `TimeMark`, and an idle server appends every second.
Before a cold start, the coordinator reads the last entry of each dead server's log (`LoggedMarks`).

| option | verdict |
|---|---|
| Log a horizon every second | No new format, and it hides what had expired. But all younger cells stay late |
| Have heirs report the marks that they replay | A replay needs the time, so the cold start would have to be corrected afterwards, under cells that were stamped since |
| A second log for each server | It must be made and kept in repair while the catalog is up, for a case that hardly ever comes |
| A mark now and then in the server's log | The coordinator would search through seconds of edits |
| **A mark on every entry** | Taken. The fence says where the last one is |

Only the last was built.

## Cost

Entries are 18 bytes longer and are copied once more, while the time is unrecorded. After a stop of everything, a cluster with a limit on age waits with its cold start until every former server's log is fenced and read.
That wait has the same limit as the wait for a silent server. A log that cannot be read by then is left out, and its time is lost unless another has it.

## Tests

In `RunningTimeTest`, `timeThatWasServedButNotRecordedStillCountsAfterAFullStop` and the next were seen to fail. In the second the owner stays away, and the others start with clocks that are two hours ahead.
The script that found it holds on real processes, in one run.
