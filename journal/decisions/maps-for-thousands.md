# Shard maps for thousands of clients

## The problem

An heir that serves is of no use until clients know of it, so they should within some 30 ms of the decision. [As maps were sent](scale-shard-map.md), 16,000 orphans took 280 KB for each client.
For 1,000 clients that is 224 ms of a link of 10 Gbit/s, and each then spent 40 to 80 ms on searching its map by key. The state, from which rounds are read, also lags the commands to heirs by as long as applying them takes.

Cold clients all fetched at once, with no limit. With 600 stand-ins and 1,000 followers on three cores, their calls timed out, and they opened new connections and tunnels through the standby, which added to the load.

## What changed

| change | what it gains by itself |
|---|---|
| A shard that the follower knows is named by id, in order of epoch, and the client has an index by id | 16,000 orphans: 280 KB become 40 KB. A client's first such news: 79, 73, 77 ms become 25, 27, 31; its third: 42 become 14 to 27 |
| Pages are columns of differences | 240,000 shards: 3.8 MB become 1.3. A client's 0.4 s for them is unchanged |
| *Hints*: heirs are sent when their record is durable, with no version, and pass the rest between rounds | Up to 0.5 s of that rest, the wait for the rack's last fence, and the lag of the state. Not timed alone |
| 64 long downloads at a time. Others wait 2 s in order, and are then told to ask again | Bounds the replies on their way to 8 MB or so. Not timed alone |
| A newcomer gets a kept map and the changes since | The map is packed once, and not for each round of newcomers while shards move. Not timed alone |
| Replies are encoded by a thread for each 64 followers | Not timed alone |

The first two rows are from a program that packs and applies made-up maps, three times each in turn, in processor time. Older clients get the old pages, which are packed when one first asks.

**The floor.** Saying which fifteenth of the shards moved, and to which of 560 heirs, takes 14.4 bits each, or 29 KB. We send 40, with the heirs' addresses. For 1,000 clients that is 32 ms at 10 Gbit/s, and 13 at 25.
With the client's own 15 to 30 ms, the last of a thousand knows after 50 or 60 ms, **not 30**. Going lower takes relays, or telling a client only of the shards that it uses. 5,000 cold clients need 6.6 GB, or 5.3 s of that link.

We ran one pair with a real coordinator, storage in memory, 600 stand-ins in its process and 1,000 followers on real connections. They shared three cores of a machine with a load of over 200, and the builds differ by other work too.

| | before | after |
|---|---|---|
| creating 240,000 shards | 3.3 s | 4.4 s |
| until 1,000 cold followers have the map; processor time of the coordinator's process | 16.8 s; 29.6 s | 14.9 s; 19.7 s |
| from the last command until every follower knows every heir | 1.31 s | 0.54 s |

At that cost, which includes compiling, 5,000 cold clients would need 100 s of processor time, or ten cores for the target of 10 s.

## Turns of the core

`refloat_procedure_turn_seconds` times them. To find the long ones we logged the core's stack whenever a turn had used 60 ms of processor time, in `drill fleet` with 240,000 shards and only the quick compiler.

- **Creating a table** was one turn of seconds. It now adds 4,096 shards at a time, each slice once the one before serves. The first slice took 165 ms in a cold process, and none of the other 58 took 60. The whole create takes longer: see above.
- **A whole map** is read in slices too. We had rejected that, as slices are of different versions. But what has changed since the first slice covers every shard that is stale, and can be laid over them.
- **A takeover** looked at every shard. The state now keeps the unsettled ones.
- **Still long:** recording a request with 240,000 keys (91 ms), and one turn of 186 ms in applying a rack's reassignment. By reading, so are purging, cloning or restoring a very large table.

## Operations

Since `8b81dd5`, each `table create` added up the families and shards of every table, three times. That was 71% of the core's time with 5,000 tables, and 18% with 400. The state now keeps both sums.
With 5,000 tables, 400 callers who create, split, merge and drop, and storage in memory, the best 8 s of two runs had 1,032 and 1,097 operations a second. One run afterwards had 5,302.
The program that took 750 s for 930,000 operations is lost, so this is a cause that fits, and may not be the only one.

## Wrong guesses

- Hints were first numbered by their last epoch. Each dead server's are sent by a thread of its own, so a later one could have hidden an earlier one.
- We forced the optimising compiler on the drill's coordinators. On three cores their start then starved them, and one resigned.

## Not run

Three cores are full with `drill fleet` at rest, so its times there say nothing. It passed with `--servers 45 --shards 250000 --followers 200 --only-rack-loss` (seed 1263250299), where followers knew the heirs 0.47 s after the last command.
Of three earlier runs we stopped two, one of them after healthy stand-ins had been evicted, and the third failed on a stale build. These need an idle machine:

    ./refloat drill fleet
    ./refloat drill fleet --servers 2000 --shards 1000000 --followers 5000 --jvm-option=-Xmx8g

Beyond Tidewell's 240,000 shards the drill makes further tables of 2,500, and each follower follows the large table and one other.

## The limits in brief

Rounds of changes are 5 ms apart for a few clients, and up to half a second for thousands, or [for a thousand if the changes last](a-half-deaf-coordinator.md#fewer-packets-at-rest). Only 64 new clients fetch a large map at a time.

Every client keeps a call open to the coordinator, and hears of changes to the *shard map* as they happen. News of heirs is sent as soon as their record is durable, in under 3 bytes a shard.
The client at once resends what it had in flight to the dead owner, without waiting for a timeout. In the first 2 s an heir holds such requests while the shard opens, so [the news that it has opened waits](after-the-opens.md) that long.

A shard that is opening is sent eight requests, and after a refusal one at a time. Its backlog then goes oldest first.
