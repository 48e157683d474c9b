# A server's repeats to a new coordinator kept a shard closed

Status: fixed in the simulation. It was not run on many machines again.

Found by: [a run on thirty servers](../runs/thirty-servers-at-the-close.md#what-stands-in-the-way), in which a shard that was closing as its coordinator was cut off stayed closed for 7 s.

**The wrong guess.** We had inferred that the server's call to the lost coordinator had to time out first. It does not: `ActiveCoordinator` sends every call again as soon as it hears of a successor.

**How it showed.** In the simulation twelve threads moved shards between two servers, each resting for up to 120 ms after a move. The active coordinator's rack was then cut off, and the standbys' packets took 10 ms more.
In two seeds of five a request waited for 10.2 s. With no rest between the moves it was 11.2 s in three of three, and the log of one showed both servers evicted for not closing a shard.

**Cause.** A server [repeats what was recorded in its last second](undone-move-left-its-shard-offline.md) to a successor, and reports nothing new until it has. It made those calls one after another, and each takes a record's time at a coordinator that is at its busiest.
A move leaves an open, a report and a close, so a server that is being emptied or filled owes hundreds. That run had up to 2,100 such moves. We no longer have its logs, so that this was its cause is an inference too.

**Fix.** The repeats of one shard keep their order, and those of different shards go side by side, up to 64 at a time (`CallsByShard`). A manifest names no shard, and so still waits for all before it, and holds up all after it.
The coordinator could never rely on an order between shards, since any two may have been on different servers. In the same five seeds the longest wait was 0.85 s.

| option | verdict |
|---|---|
| Put many repeats into one call | A call has either opens or other reports, and they alternate. A new kind of call needs a cluster version |
| Send them in rounds, one for each shard | An open that cannot be adopted yet would wait for a close in the next round, for ever |
| First ask whether the successor has lost anything | It nearly never has, so this would spare every call. But it needs a new question, and an answer that holds across several takeovers |

**Cost.** A successor gets a server's repeats sooner, and so in a sharper burst. They are no more than before.

**Test.** `FileReportsTest.theRepeatsOfDifferentShardsGoSideBySideAndThoseOfOneInOrder` was seen to fail. `StoreOnOldDisksTest` and `UndoneClosesTest`, in which records really are lost, pass with their own seeds.

**What is left.** A shard that has moved many times within that second still repeats them all in turn.
