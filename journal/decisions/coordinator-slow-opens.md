# Opens that take long: what the coordinator sends, and when it gives up

With 80 GB unsplit, 560 heirs are all at work for tens of seconds. Three things in the coordinator would have turned that
into a collapse. All three were found by reading and arithmetic, and are tested in the simulation. None was ever seen on
real servers, so there is no figure from before.

## An open was sent again whole, ten times a second

Each repeat had the dead log's 131 stretches, 64 splitters and 29 opens: about 20 KB, built on the core's thread. For 560
heirs that is 110 MB/s for the whole recovery, on the link and the thread that hear heartbeats.

| option | |
|---|---|
| Hold the call until all its opens are done (not built) | One heavy shard would keep back the news of 28 quiet ones |
| The server calls back when it is done (not built) | A second way for news to arrive, and hazards 21 and 23 with it |
| **A repeat is a bare `LocateThrottle`, held for 1 s more unless something ends** | About 400 bytes a second for each heir, and news comes no later than before |

I had planned a fourth answer, "unknown", for an inquiry after an epoch that the server lacks. It is not needed. A server
that once said WORKING forgets an epoch only after the open has failed, so FAILED is true, and brings the whole command again.

## Every open was abandoned at 30 s

However well it was going; and beginning again elsewhere would pass 60 s. The first idea was to give up only on an open that
stands still. But then one heir behind a bad link keeps its shards for ever by creeping, where the old rule rescued them.

So an open is excused only while its server is getting on **and** over a third of the live servers have opens too. Then the
recovery is slow, not the server. The excuse lasts 10 s. Progress is one count for the whole server, since an open that waits
for its turn stands still through no fault of its own. `RecoveryTest` has the three cases.

**The excuse has no ceiling**, as an independent review pointed out. If over a third of the servers creep (two racks are left
and one has a slow link; or there are two servers), they keep their shards past 60 s, where they used to lose them at 30.
The rule has since been replaced by [a comparison with the median server](recovery-stragglers.md).

## Splitters

A log had up to 64, taken in turn from the servers that the coordinator had lately heard. That was 36,000 new connections at
one instant. Worse, a successor resends the opens before it has heard from anyone, so it named **no** splitters, and an heir
that had not yet been told would have read all 2 GB itself.

Now the servers of a rack share out the servers of the other racks, by name: 14 splitters a log at Tidewell, and every survivor
splits for exactly one log. Nothing is remembered, so every coordinator says the same. A hash of the log's number would have
been simpler, but leaves about a third of the survivors with nothing and others with four logs. The price: a single server's
long tail now has 12 to 32 splitters rather than 64.

## The rules in brief

A shard is given to another heir once opening it has taken 5 s more than three times what the median server needs for as much work. An idle server counts as the quickest that has been seen. So one slow heir among several costs seconds, and a recovery that is slow everywhere is not begun again.
Each further try gets at least twice as long as the last. There are two more rules:

- If most heirs have been slow for 20 s, one shard is given to a server that has finished, and the rest follow if that one opens quickly.
- While a server with less than its share of shards is idle, one with over one and a half times its share gives up the excess that it is slow to open. So the first server to be back after a power cut does not keep everything.
