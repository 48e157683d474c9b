# Who is to blame: usage by caller, table and row

## The problem

In an operator's trial, runaway scans and a hot row ran together. The console was green, and ranked the hot row's table first, since it counted requests and a page of a scan is one.
No metric had a caller or a table's latency, and nothing named a row. The slow log knew the scans' owner, but is a file on each server, and in a flood it mostly named the victims.

## Counting

The admission already charges each flow, which is a caller's work on a table. The flow now also adds those charges up, under the lock that it takes anyway, with its answers and a histogram of their latency. So `top` ranks by the very cost that servers take turns by.
Items that are answered together count with their mean latency, which spares a search of the histogram for each.

| rows | verdict |
|---|---|
| A Space-Saving sketch of every request | Not built. It hashes each key and writes shared memory |
| Every nth request | Not built. A rare get of a huge row would be missed, and a shared counter is contended |
| **A chance of cost over stride, drawn from a hash of the arrival time** | Chosen. An item that is not drawn costs two multiplications. The stride follows the load, for 256 samples a second |

In `UsageLedgerTest` a row with a twentieth of a million requests a second comes first in each of ten seconds, and its rate is right to within a fifth.

## The way to the coordinator

| option | verdict |
|---|---|
| In heartbeats | The core's thread reads those, and they decide who is dead |
| Ask all servers when somebody looks | Nothing for Prometheus or for limits, and no past |
| Every flow, each second | 600 servers with 2,000 flows each would send about 50 MB a second |
| The heaviest flows, and drop the rest | A caller who is light on each of 600 servers would vanish |
| **The 48 heaviest, 16 slowest and 16 oldest, and the rest carry over** | Chosen. A flow that is left out grows until it is taken, so sums are late but whole |

One thread of the coordinator adds the reports up. It keeps 2,000 to 4,000 flows for each second or minute, and folds the others into their table. A server that is recovering shards skips two reports of three.
`UsageBenchmark` has full reports from 600 servers, in processor time on a busy machine:

| callers | sent each second | parsing, on the network's threads | adding up | one ranking of ten seconds |
|---|---|---|---|---|
| 80 | 2.6 MB | 16 to 18 ms | 18 to 19 ms | 7 to 12 ms |
| 5,000 | 2.7 MB | 19 ms | 51 ms | 53 to 85 ms |

A ranking is shared by all who ask within a second, or five during a recovery. What this does to a recovery of 600 real servers was not measured.

## What it costs a request

In one profile of `ServerBenchmark`, which is mostly batches of 1,000 changes, counting, sampling and reporting had 79 of 7,828 samples. That is 1.0%, or about 0.2 µs a change, with cold code included and the clients' own stacks and the compiler left out.
That server's storage is in memory. A server on a real cluster was measured at 150 µs a write, of which this would be 0.15%, but it was not profiled there. Two additions inside `Flow.charge` are not in the count, and reads were not measured.

## Blame

The cluster's heaviest caller is the wrong answer at scale: a hot row fills one server of 600. So the suspect is the heaviest *where requests are slow*. The headline names it only if it has a third of the work there, since a bad disk also makes requests slow.
Slowness is judged for each caller and table, because twenty slow panels vanish beside a million quick writes.

`drill neighbours` gives the time from which `top` named the job for good. These are single runs on four cores of an overloaded machine, with a warm-up of 10 s. Each pair is for the other table and the same one.

| | flood | scans | hot row | backfill |
|---|---|---|---|---|
| first version, s | 3.3, 3.6 | 5.9, not in 12 | 9.7, 10.4 | 4.1, 4.4 |
| now, s | 2.0, 2.4 | 2.2, 1.4 | 6.5, 6.6 | 2.3, 2.4 |
| through a gateway, s | same: 3.0 | other: 2.4 | same: 8.5 | other: 2.9 |

The first version divided each server's slow requests among its flows, over ten seconds. On that machine the live load was slow before the job began, and stayed the suspect while the scans had 93% of the work.
Now blame is cost times the server's share of slow requests, and halves with each second of age. The lists also cover five seconds and not ten. The two changes were measured only together.
The hot row is last because, while its code is cold, it hardly costs more than the whole live load, which is one caller.

## Wrong guesses

- **That latency shows all trouble.** A server whose memtables are full refuses writes quickly, and their retries do not say how long they have waited. Refusals for overload now count as slow, and those for a tenant's limit do not.
- **That a removed series frees its place.** Micrometer's limit of 2,000 meters counts every one that there has ever been. Labels that come and go would have used it up, after which no new series appears. The busiest shards' labels could do that already. We now count those that are present.

## What is missing

A request that is never answered is not counted. A page of a scan is charged when it ends, and to no row. Bulk loads, backups and compactions are charged to no caller. Time in a gateway or on the network is not in the latency.

## The exact figures

`refloat top` lists the heaviest of the last 5 s, or of up to 15 minutes, as the console's Top does. *Work* is their share of the cost by which servers take turns: so much for each request, cell examined and byte.
A request is a change, a get or a page of a scan. Its latency includes the wait in its client, and is right to within a fifth. Rows are estimated from a sample of gets and changes, so rising keys show none. Keys are hidden from whoever may not read their table.

A request is *slow* if it takes over 100 ms or is refused for overload, unless it has low priority. When over 1% of a caller's are, in three of the last ten seconds, the console turns amber.
It and `top` then name the heaviest caller on the servers concerned. That caller is not the cause if a disk or a machine is.

Servers report each second, from cluster version 13, and a takeover forgets the past. A server with over 48 busy pairs of a caller and a table reports the light ones late.

The metrics of callers and tables have the 25 heaviest and up to ten slow ones. `refloat_table_requests_per_second` has 500 tables, and `refloat_shard_requests_per_second` 100 shards.

A server logs a call that it has had for 250 ms, which is a twelfth of the limit on a call.

The line is written a second later. Calls that waited for their shard to open are left out. A call through a gateway shows the gateway as its caller. The log has ten such lines in ten seconds, and beyond those any call that examined twice as much as those before it. `refloat_slow_requests_total` counts them all.
