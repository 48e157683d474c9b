# A shard whose move was undone stayed offline

Id: K34, in the coordinators' log. Status: fixed for moves, splits and merges.

Found by: a reader of [the page on old disks](two-old-disks-look-like-a-shorter-log.md#a-client-that-survives). The last two cases below were leads from reading the code.

**How it showed.** The coordinators died, and their log lost its last records, while servers ran on.

- The state named the old owner, which had closed the shard. It stayed offline, and what the new owner had acknowledged was lost.
- If the log went back to the middle of the move, the old owner could answer the repeated close before it had repeated its handover.
- A lost epoch could be given out again, or the shard to a third server, before the new owner's first heartbeat.

**Cause.** Servers repeated their last reports of files to a new coordinator, but not what they had been ordered. And it gave out shards before it had heard them.

**Fix.** From version 9, servers repeat their last opens and closes too, in order with their reports (`FileReports`). An open has a fingerprint of the files and edits that it began with.
`LostAssignments` adopts it once the shard's contents have that fingerprint, which shows that the former owner has repeated everything. The loss is still listed, since other records may have gone with it.
A new coordinator assigns nothing until every living server has shown its highest epoch, or for 1 s. If one is unknown, it assigns nothing for 10 s. A server confirms no repeated close while it owes reports of that epoch.

| option | verdict |
|---|---|
| Record a repeated close at once | The parent of a lost split would open beside its children. So closes wait until every lost epoch is accounted for |
| Begin each term's epochs far ahead | It needs no wait, but the sweep would take a lost epoch's files for strays |
| Send no order until the catalog has the log's length | It adds up to a quarter of a second to each step, and an old catalog brings the fault back |

**Tests.** In `StoreOnOldDisksTest`, `aShardWhoseMoveWasUndoneServesAgainWithEveryWrite` was seen to fail. `soDoesOneWhoseMoveWasUndoneInPart` takes the log back to one moment of the move after another, while either server is heard late. With no wait for the servers, it lost a write at two moments of twenty.
It never reached the repeated close, which has `CommandTest.aCloseIsNotConfirmedToANewCoordinatorBeforeItsFlushIsRepeated`.

**Cost.** After a takeover, the first assignment waits for one call to each server, or 1 s if one is silent. At first it waited for their heartbeats, which broke two tests of how soon shards are back when the coordinator is lost with them.

**Splits and merges.** A repeated open also names its table and range. `LostReshaping` works out the split or merge that would give just that id and range, and it is committed again once the parents have closed with the child's fingerprint. If the log has the operation's start, only its flush is recorded, and it goes on by itself. `anUndoneSplitOrMergeKeepsEveryWrite` was seen to fail in three cases of seven.

**What is left.** A lost purge is only reported, since a server cannot tell a drop from a truncation. So is a split or merge after a lost operation that made other shards, and any lost open whose new owner has died too, or has too many files for one message.

The shard also stays offline if both servers of the move pause for 1.9 s at the takeover while a table is created (`aLostEpochIsNotGivenOutAgainWhileItsServerPauses`, expected to fail). Waiting up to 10 s for every living server did not cure that, and was taken out. The cause has not been traced.
