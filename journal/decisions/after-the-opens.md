# The blackout around the opens

## The problem

[The table from separate machines](../runs/where-the-time-goes.md) gives a limit of about 0.2 s, of which 166 ms are the silence that means death. Thirty servers took 0.7 to 0.9 s.
The mean heir had opened after 0.33 s. It then waited 89 ms for its last shard's first request, and took 176 ms to answer. With a hundred clients on one machine, half of the blackout came after the opens.

## Measuring it

The drill can reach no process on a real cluster, so heirs keep their own account (`HeirAccount`). Each open notes what it waits for, and the last one to serve is the heir's critical path. `/proc` is read three times a recovery, beside the opens.

| option | verdict |
|---|---|
| Add up the stages of all of an heir's opens | They overlap, so the sum is no part of the blackout |
| Sample the kernel's accounts every 50 ms | Any window could be cut out. But a reading takes a millisecond or more, and each false suspicion would pay for dozens |
| **The last shard's stages, and three readings** | Chosen. The stages add up to the blackout |

A stage ends when its thread runs again. So on a full machine the wait for a processor shows as `tail` or `manifest`: 587 ms for a tail of 18 KB once. Read those beside `waited_for_processor_ms`.
The first version also counted the shards that the balancer moved just after a loss.

## The changes, and what each gains by itself

Times are from the simulation, where processors are free and each node's packets take 2 ms. One client asks each shard for a get, a scan and a write.

| what we saw | change | by itself |
|---|---|---|
| A client sent an opening shard one scout. Its other requests began their cold reads when the scout had finished its own | The first eight go together. After a refusal there is one scout, as before | 6 to 15 ms sooner in each of ten runs. That is one cold answer, which took about 45 ms on separate machines |
| Each heir's report made a round of the map, and so a call for every client. The map took over half of the extra work on the clients' network threads | News that hinted shards have opened waits 2 s. Heirs hold requests for that long, half a second at a time | No time where processors are free. A follower hears twice at most during the opens |
| After moves, half of the orphans were not loaded early, and their heirs had the logs about 0.1 s later, counted from the verdict. One such shard delays its whole heir | A draft describes the earlier logs too | Those shards load before the command. Not timed |
| A successor marked the dead logs only after its takeover and its first record: 0.15 s after it had declared them dead | The fence begins at a rack's verdict | Over 30 seeds the mean fell from 256 to 250 ms, and from 323 to 320 with the coordinator lost. Three seeds were 12 to 24 ms worse |
| At 600 servers 1,097 healthy logs were sealed in six minutes, up to 249 in a second. In the two largest bursts only one machine was silent for five rounds | While machines of three racks are silent at once, their limits are three times as long | A scattered stall of 190 ms seals nothing. A real loss of such machines takes 0.5 s to find, and a rack's is unchanged |

[We had rejected](killed-server-and-both-leaders.md#not-built) fencing before the record, since a deposed coordinator could end healthy servers. That holds for one server's death, which its own calls decide.
A rack's verdict is seconded by other nodes, and a standby's is as good as the active one's. The price is that a rack which returns during the takeover is no longer spared.
**We expected it to gain most in a takeover, and in the simulation it gains least there.** The commands probably wait for the roll call instead. The real mark took 60 ms and the simulated one 12, so it stays.

## Together, on one machine

These changes (`2b47d279`) and their parent `f3958a4a` took turns on 32 cores. Every answer was right, and no healthy server was evicted.

    ./refloat drill rack-loss --shape twentieth --log-mb 32 --data-mb 10 --data-only-on-lost --clients 100 --writes-per-s 40000 --warm-up 25s --observe 4s

| | before | after |
|---|---|---|
| blackout, s | 2.23; 2.00; 1.39 | 1.43; 1.35; 2.17 |
| from the last open to the last answer, s | 0.67; 1.02; 0.60 | 0.46; 0.47; not known |
| the mean heir's wait for a first request, and its answers, ms | 610; 648; 615 | 402; 521; not known |
| brownout, s | 3; 3; 3 | 3; 3; 7 |
| p99 before the fault, ms | 55; 48; 60 | 48; 38; 470 |
| seconds that processors waited for the host | 17; 58; 36 | 91; 3; 74 |
| seeds | 1561552965; 2118511534; 448151192 | 1271206492; 693220224; 1665162488 |

**The blackouts overlap, and the target of 0.5 s is missed by far,** at two fifths of the shape's load. The part after the opens was shorter in both runs that show it. The third was slow before its fault, and moves then spoiled its heirs' accounts.

## What stands in the way

**On one machine, processors.** It was 90% busy from the first draft on, and nearly all of that was computing. An heir's threads ran for 0.3 s of its opening and waited 3 s, and a read of 5 KB took 50 to 110 ms.
In a profile at `eightieth` a recovery cost each heir about 130 ms beyond its live load, and no part of that was over a quarter. The clients' compilers took a second more. For 28 heirs, with their file nodes and clients, we estimate 8 s of processor time.
On a dozen spare cores that is 0.7 s after the verdict. So half a second needs a cheaper live load, and no shorter chain of waits would give it.

**On separate machines,** the silence, and first reads that took 20 ms on a network of 2.

## Not built

| idea | why not |
|---|---|
| Send clients the heirs at the suspicion, and only name that plan afterwards | At full size a hint is 48 KB for each of thousands of clients, and this would take it out of the blackout. But the head start is only 0.1 s, and every false suspicion would pay. No run has shown the need yet |
| Load files and runs at the draft, before the seal | The seal came 50 ms after the draft, and the reads are under way by then |
| Load early when the owner's log has no tail | It takes one more wave, and a server under load always has a tail |
| Heartbeats and `Attend` on standing streams | They are most of the 1.1 cores that a coordinator of 600 servers uses at rest, but no recovery was seen to wait for them |
