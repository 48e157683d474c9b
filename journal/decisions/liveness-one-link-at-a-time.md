# One link at a time

Every violation that [chaos](../runs/chaos-findings.md) had found was about time, and a soak meets a given partial partition
rarely. So an independent review took each pair of roles and asked what happens when only that link is cut, for good.
It read the code, and then ran a throwaway variant of `./refloat drill chaos`: one chosen fault is held, a server is
killed, every shard must answer; then the active coordinator and a server are killed, and every shard must answer again.

## 1. The catalog's leader, cut off from one role

Its followers still hear it, so it is never replaced, and they turned callers away. Without it servers cannot commit a
split log, and coordinators cannot fence. Without the file nodes' heartbeats it calls them all dead, and no copy can be
placed. The test in `CatalogGroupTest` got no answer in 60 s.

**Fix.** When the leader has not answered a client's search within 2 s, and a follower names it, the client sends its
calls through that follower (`LeaderRoute`). A relayed call has a name of its own, so there is one hop at most, and a
follower still refuses a caller that has not checked which catalog it belongs to. Such a leader cannot repair copies on
file nodes that it cannot reach; that waits for the healing.

Not built: having the leader step down. It cannot tell clients that are cut off from clients that have nothing to ask.

## 2. A server, cut off from the file nodes

Reading passed this one: the server is evicted in 4 s, and we guessed that it would stay away for 10 s while it tried
to make a log. The run showed it back within a second, and evicted again every 5 to 9 s. Shards were offline for 48 s and
then **70 s** (load average about 200 on 32 cores). Each new incarnation looked healthy for its first second and was the
emptiest server, so, by the placement rule, it was first in line for the orphans of the last.

**Fix.** An incarnation sends its first heartbeat, which is what asks for shards, only once its log has taken an entry
(`LifeCycleTest`).

## 3. A coordinator whose servers are all dead, cut off from them

It gives way when live servers fall silent. With none alive there was no silence, and restarted servers could not reach
it to join. The test in `FailureDetectionTest` waited 60 s in vain.

**Fix.** One that has lost servers and hears none for 10 s gives way too. The price is a new generation every 10 s or so
while every server is down.

## 4. A catalog leader whose disk is slow, but not stuck

It fell silent only after 3 s without a sync. At 2 s a sync it would lead for ever, a change would take 2 to 4 s against
the client's 3 s for one try, and a takeover with a recovery makes about a dozen in a row. That is read from the code: we
have no run that shows a violation. A first test used a hook of Ratis that turned out to run only once, so it slowed nothing.

**Fix.** It falls silent after 0.5 s towards a follower that already has what it has not synced (`DiskWatch`). A plain
lower limit would depose every leader when all disks are slow. With syncs of 2.2 s it was replaced within 2.3 s, and the
last shard took 7 and 9 s.

## The variant after these fixes, and gets that lost their turn

At `88ae66a`, seconds until the last shard answered, after the first kill and after the second:

| held cut | | |
|---|---|---|
| a server from the file nodes | 4.1 | 4.0 |
| the active coordinator from the file nodes | 0.3 | 9.1 |
| a file node from the servers | 1.0 | 2.3 |
| the active coordinator from the servers | 0.5 | 13.7 |
| a file node from the coordinators | 0.3 | 5.6 |
| a file node from the other file nodes (starved) | 3.4 | 42.9 |
| a server from the file nodes, again (starved) | **70.3** | 54.1 |

For the last two rows a build and its tests shared the drill's 12 cores, at load averages of 130 to 200. The run failed
with some 5,450 `BACK_IN_TIME` violations; all that were printed were gets. It was not finding 2 again: the cut server never
became live. From the moment that the build began, before that cut, the servers kept logging "reads are queueing up" and
"batches are taking too long". So it looks like overload, in which a refused get can lose its turn for over a minute.
That is inferred from the logs, and the first 70 s in finding 2 may owe something to it too.

**Fix.** A busy server answers the start of a batch and refuses the rest, and the client put those at the back of its
queue. So who was served was a lottery, which some kept losing. A lane now sends its oldest requests first (`LaneTest`).
That bounds the wait while the cluster does as much work as arrives. If it does less for over a minute, nothing can. The
starved run was not repeated: its starvation came from a build beside it.

With the catalog's leader cut off from the servers, the coordinators or the file nodes, an earlier run, as starved, took 0.7 to 32 s.

## Still open, from reading

[The failover table](drill-failover.md) has since reproduced these three, and [the relay](relay.md) cured them.

- **A client that is cut off from one server, or from the active coordinator alone,** waits until its timeout. Nothing
  relays for it, and nobody is evicted on a client's word. Chaos never cuts a client's links.
- **A file node that is cut off from the other file nodes** can block a fence, if every copy's node has restarted and it
  holds the one longest copy: the sealer chooses that length, and no other node can fetch it.
- **A standby that is cut off from the file nodes** cannot read the log, and claims a generation now and then. It cannot
  finish, so it costs the healthy coordinator a takeover each time.
