# Time that was served but not recorded was forgotten after a full stop

Id: CN10. Status: fixed in part, from cluster version 10.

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
That wait ends after 10 s. At first it also [waited in vain for a silent server](silent-server-held-up-a-cold-start.md).

## What is left

A log that cannot be read within 10 s is left out, and its time is lost unless another has it. `theTimeInSuchALogCountsOnceItCanBeRead` is the expected failure.
By reading, so are the logs of silent servers if those are the majority while most machines agree on the time: the cold start is then due after 3 s, and their eviction after 6 s.
A longer wait would keep every table offline. A cure must correct the time after the cold start.

## Tests

In `RunningTimeTest`, `timeThatWasServedButNotRecordedStillCountsAfterAFullStop` and the next were seen to fail. In the second the owner stays away, and the others start with clocks that are two hours ahead.
The script that found it holds on real processes, in one run.
