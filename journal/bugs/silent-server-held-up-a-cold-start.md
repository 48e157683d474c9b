# One silent server held up a cold start for 15 s

Id: BT3. Status: fixed. It was never released.

Found by: an independent test of [the fix of CN10](unrecorded-time-was-forgotten.md) at `d4fdc030`, on real processes.

## What a user saw

After a full stop, one server's port never answered, and one table had a limit on age. The cold start took 15 s instead of 3 s, and no shard of any table served for 19 s.

## Cause

Three waits formed a circle. The cold start waited for the silent server's eviction, to read its log. The failure detector evicts nobody while it hears no live server, since the fault may be its own.
And the servers that were back stayed joining until they were told the time. So the whole patience passed, and the log was not read.
The tests of CN10 missed it, because their absent server refused calls, which evicts by another way.

## Fix

When no clock that answers knows the time, and a table has a limit on age, `Timekeeping` has the detector's two rules for silence applied with the servers that answered its poll as the quorum.
A silent minority is then evicted after 2 s, and a majority after 6 s. The cold start waits only for the logs of servers that are dead, and for 10 s at most.

| option | verdict |
|---|---|
| Only stop waiting for a silent server | The time in its log is lost, though it can be had |
| Count joining servers in the detector's quorum | Stragglers get up to 5 s more once a quorum is back, which is too late. It also evicts sleepers that a cold start should wait for |
| **Apply the rules from the poll of clocks** | Taken. Nothing changes outside a cold start |

Only the last was built.

## Cost

A server that is only paused at such a start is evicted sooner. A log that takes 10 to 15 s to fence is no longer waited for.

## Tests

In `RunningTimeTest`, `soItDoesIfTheOwnerIsSilentWhichDelaysNoColdStart` and `aLogThatCannotBeFencedDelaysAColdStartByTenSecondsAtMost` were seen to fail. `soItDoesWithinTenSecondsIfMostMachinesAreSilent` covers a silent majority.
On real processes, in two runs, the silent server was evicted after 2.2 and 2.5 s, and the cold start came after 3.2 and 3.8 s.
