# An operator's compaction waited for a minute after each recovery

Id: none. Status: fixed.

Found by: `drill simulation`, in two of 36 fresh seeds (8220007 and 8220008, at `f741b456`).

## What a user saw

`table compact` of a table with a few rows took 21 s in one case, and had not ended in two others when the simulation gave up. Nothing was lost.

## The cause

For a minute after it has inherited shards, a server takes a slow log for a backlog in its clients, and starts only the compactions of shards with eight files or more. Both seeds had storage that takes 20 ms, so the log was always slow.
The rule was meant for compactions that nobody waits for, but it held back the operator's too.

Our first guess was that busy shards kept taking both places for compactions. A trace of the scheduler showed the same shards due for 20 s on end, with none of them started.

## The fix

An operator's compaction now waits only while its server is opening inherited shards. It is still paced.
`UpkeepTest.anOperatorsCompactionDoesNotWaitForTheMinuteAfterARecovery` fails without that. Both seeds pass at `f741b456` with this change alone.
