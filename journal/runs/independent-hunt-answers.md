# An independent hunt for wrong answers, after the seven known faults were cured

A reviewer who wrote none of the code read commit `e215590`, looking for more faults of the kinds that [wrong clocks](../decisions/cluster-time.md),
[raised limits](../decisions/raising-limits.md), [wide rows](../decisions/wide-rows.md), [full disks](../decisions/storage-full-disks.md) and [missing logs](../decisions/storage-cluster-identity.md) had shown,
and for any that the new [scheduler](../decisions/server-scheduler.md) had brought. Each suspicion was then tried on the whole store in virtual time, through the public client.
Four were real. Each has a test that failed before its cure.

## What was found

### 1. A few wrong clocks could become the time of the whole cluster

A rack restarts with clocks that are two hours ahead. Its coordinator becomes active, and the first server that it hears is its neighbour, which has just started.
They agree, so the coordinator tells that server their time. Then the other servers report, and the coordinator rightly takes the old time over from them.
But the neighbour's next heartbeat now also carries a "cluster's time", and a new coordinator takes the *latest* that it hears. So all servers moved two hours ahead,
and stayed there for a minute. In a family with a maximum age of an hour, a counter at 20 was incremented to 1. Two machines of five were wrong.

A coordinator no longer takes over a time from a server to which it gave one by a vote. And where there are several machines, it gives out no time that only one of them backs,
since that server would pass it on to the *next* coordinator. We considered a median of the servers' times in place of the latest. It does not help:
the first to report would still be believed, and would be echoed by all the others.

### 2. After a power cut, one server could serve by its own wrong clock

When a server with a wrong clock was the first to join a coordinator with a right one, there was no majority, and so it was told no time. It still became live, and was given shards.
If the others came 100 ms later, it served until its next heartbeat by its own clock, and that was enough to reset counters. One machine's clock had destroyed data.

A server now stays `JOINING` until its heartbeat shows that it has been told the time. That costs nothing in the usual case, since the answer to its join tells it.

| if the machines do not agree | verdict |
|---|---|
| Wait for ever | Safe, but the one machine that survives a disaster would never serve |
| Go on at once, as before | The fault above |
| Wait for `Timeouts.giveUp` (10 s), then leave each server to its own clock | Chosen at the time, and [replaced since](../decisions/cluster-time.md#a-majority-of-whom) |

### 3. A get of a wide row could return half of an atomic change

The later pieces of a row were read as of the first piece's *edit*. But a row also loses cells with no edit. Four cells of 1 MB were put in one change, and a `get` returned one of them when,
between two pieces, they expired, or their family was dropped, or their table was dropped and created again.

The position now also holds the first piece's time, and a fingerprint of its table and families. The rest is read at that time, and under another schema the row is begun again.
So it is if a rewrite may have dropped cells that had not expired at that time. The simpler cure, to begin again whenever a cell has expired meanwhile, was not built: a wide time series
loses a cell every few milliseconds, and could never be read.

### 4. A deposed coordinator reported lost writes that were not lost

`drill simulation --seed 1522216015 --seeds 1` at `8cd6304` ended with "The log logs/5 is missing". A coordinator had been paused just as it began to fence that log.
Its successor recovered the log and deleted it, and the old one woke and found it gone. Nothing was lost, but that message tells an operator to restore a log or drop tables.
The cause was still there, though the seed no longer met it. Both errors about a log are now logged only after the coordinator's own log has shown that it is still active.

    ./dev mvn -pl drill -am package -Dtest='WrongClockTest,WideRowInstantTest,LostLogTest'

## What held, by reading

- A change that must wait for storage has changed nothing when it gives up. It looks in the dedup table again under the lock each time, and one row's changes in a call begin in order.
- A lost part, or a ticket that is gone, leaves its changes in doubt. Only a refusal of that very attempt, or a connection that was never made, clears the doubt. A tunnel that breaks does not pass for one.
- A refusal for full disks or for size that follows a lost answer is reported as *unknown*.
- Reads confirm the lease after reading, also when they are answered in parts.
- An heir goes on applying a limit on age that is being raised until it opens the shard, so what its dead predecessor hid stays hidden.
- No wall clock decides when a token is forgotten or a recorded file deleted. A client's clock affects only how often it must stamp a change again.

## Four more, found by reading and closed later

- **A minority's wrong clock was still believed in two cases**: when every node started afresh and no two machines agreed for 10 s, and when a new coordinator first heard two machines that were wrong alike.
  Both repeated in virtual time, where a clock two hours ahead reset counters. [The cure](../decisions/cluster-time.md#a-majority-of-whom) is to count a majority among the machines that the cluster is known to have.
- **`writeAll` went on to a row's next change after `INVALID`**, even if an earlier attempt at the invalid one was in doubt. That attempt could land later, over the newer change, if the table was altered in between.
  It now goes on only if the invalid change is certain to have had no effect. The rest of the row's changes fail as `ABORTED`, and are not sent. The client's `WriteTest` failed before.
- **A call that the network delivered twice could be refused once and applied once**, and the client would call the change refused. This fault was in the contract of `Network` and not in the running system.

For the last we weighed two cures.

| option | verdict |
|---|---|
| Make every refusal final: number the calls, and let each server remember which numbers it has seen from each client | It would have to cover every call, since the copy that is applied may come first. It would also need an address for each process, since the second copy may reach the server's successor. That is TCP's own work, done again on the hottest path |
| Promise in `Network` what both of its implementations already do, and test it | Chosen |

The contract now says that a network never repeats a call which it then answers. Packets may be doubled, and TCP drops the copy. A client may send a change again, and then counts each attempt for itself.
The simulated network does double writes, but then breaks the connection, so that neither answer is heard. `CallStreamsTest.noCallIsDeliveredTwiceThoughConnectionsKeepBreaking` holds the real one to it.
That test passed from the start, since there was nothing to cure in the code.
