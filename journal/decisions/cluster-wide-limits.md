# Limits across the whole cluster

## The problem

One team's flood took another's p99 from 40 ms to 1.5 s, and the only remedy was to revoke its certificate. One table could fill every disk.
An operator wants to say "5 MB a second" once. Over 600 servers that is 8 KB a second each, while one server may have a tenth of the traffic, or all of it, and a single change may be a megabyte.

## What others do

HBase's master finds tables over their space from servers' reports, and servers enforce a policy; we took that, with the policy that lets deletes through. As we remember it, its limits on rates are each server's own, or the cluster's divided evenly.
Doorman leases each client a part of the capacity according to what it asks for. It has a time of learning after a takeover, which we took, and falls back to the capacity divided by the number of clients.
CockroachDB keeps one central bucket for a tenant, from which a few SQL nodes draw. Those two limit the senders, who know their demand. Our servers cannot know it: a client that is kept waiting on one server sends nothing to the others.

## Rules

All limits and grants are one protobuf value in the coordinator's state. A record has the whole value, so replay does not depend on what an edit means to a build; that is why it is bounded, at 512 KiB.
A server gets it with its joining, so before any shard, and again whenever a heartbeat shows another stamp. Heartbeats are answered without waiting for the log, so the value is published only once it is durable.
On real processes, the last write of a caller came 196 to 252 ms after its pause was submitted.

## Rates

A caller within its limit may use all of it on any server, so it is never refused. Servers' reports drain one bucket in the coordinator. Once that is empty, every server is told the same *level*, and makes tokens at that rate **only while somebody waits there**.
Servers report for how long that was. The level is the limit divided by the mean number of servers with a waiter, so the tokens made add up to the limit whatever the demand, and they appear wherever the traffic has gone. The coordinator keeps no share for any server.

`RateModel` has the real buckets of 600 servers and the real coordinator's part, with modelled clients and a limit of 5 MB/s. The figures are parts of the limit, from 5 s after a flood begins until 120 s, in three seeds. Floods are of 20 times the limit by 2,000 clients with changes of 1 KB, unless it says otherwise.

| traffic | mean | lowest and highest 5 s |
|---|---|---|
| even | 0.97 | 0.91, 1.00 |
| a tenth on one server, which changes every 10 s | 0.97 to 0.98 | 0.84, 1.11 |
| uneven, at 1.5 times the limit | 1.00 | 0.70, 1.11 |
| 200 clients on one server, which changes every 3 s | 1.00 | 0.88, 1.27 |
| 5 times the limit, from one server to all, or back | 0.98 to 1.01 | 0.64, 1.60 |
| one client, 100 KB at a time, to any server | 1.00 to 1.01 | 0.90, 1.12 |
| changes of 1 MB, of which five a second fit | 0.97 to 1.02 | 0.52, 1.64 |
| shifting, with a takeover | 0.98 to 0.99 | 0.82, 1.18 |
| shifting, at 0.8 of the limit | no refusal | |

The first second of a flood passes about 7 times the limit, which is then repaid at 8% of the rate. 2,000 clients make 1,000 to 5,300 refused calls a second between them, since each refusal names a time after the last one's, and the client's credit shrinks to what it will be allowed.

On real processes, with six servers and eight clients on four shared cores, and uneven traffic that shifted every 7 s:

| | from 5 s on |
|---|---|
| 64 blocking writers, at 3 times the limit | 0.95 |
| the same through a takeover, and with no coordinator for 25 s | 1.00, 0.98 |
| the same in the 10 s after a coordinator returned | 1.48. The shared disk stalled for 3 s, the caller was let go as within its limit, and then passed 7 times the limit for a second. [Since cured in part](../bugs/stalled-flood-was-let-go.md) |
| 8,000 futures in flight, at 20 times the limit | 0.93, and 0.92 at a quarter of that limit |
| scans, at 15 times the limit, by `top`'s count of cells in the last 10 s | 0.92. The scans returned 0.51, since they passed over old versions |

No request failed. The door takes 0.09 to 0.13 µs more for a call of a limited caller, and 2 ns for each change. That was timed in a loop on pinned cores. With 1,000 limits on other callers the difference was within the noise.

### With no coordinator

| 6 to 11 s after the coordinator has gone | fixed shares after 5 s (commit 54185de5b) | the last level |
|---|---|---|
| steady and uneven | 0.82 to 0.90 | 0.82 to 0.87 |
| the busy servers change | 0.15 | 0.83 to 0.94 |
| rising keys | 0.00 | 0.95 |
| steady, at 0.8 of the limit | some refusals | none |
| an uneven flood begins meanwhile | 0.04 | **9.2** |

Shares that add up to the limit can never pass it, and we built them first. But they turn an outage of the coordinator into one of a well-behaved caller's data, and the last row shows what an even split does to uneven traffic.
So servers keep the last level. The price is that a flood which begins or spreads meanwhile is held only on each server, and by the fair queues. Servers would have to add up their use among themselves to do better.

### Wrong guesses

- **Waits were averaged over a report's whole span.** A server's first wait comes in a long span and is replaced by a short one, so one client that visits many servers got 1.64 of its limit. Waits now count against the last tick.
- **A wait of exactly the debt** left the bucket at zero. The client was refused again, and tokens piled up unused: 0.79.
- **A full bucket in the coordinator was taken to mean a caller within its limit.** A first level that was too low filled it too, so the caller was let go, flooded, and was caught again.
- **Each server lets one more change in** as the caller is found to be over. With 1 MB changes that was ten times the limit for 8 s. A server now begins with the debt of one change, and long debts are drawn at random with the same mean, or all would end together.
- **A paused caller still got its first page.** A client learns only from a server's reply that scans may name their caller. Every test had written something first. Trying the command line showed it, and through a new gateway it would have passed grants by too.

## Space

The coordinator adds up a table's files, its unflushed log as servers report it every 5 s, its staged loads, and the files that only its snapshots have. It records in the rules which tables are full. So that holds through a takeover, and a successor frees no table until it has heard of the logs.
Without the log, a table could grow by 2 GB on each server unseen. Without snapshots, a loop of writing, taking a snapshot and truncating would fill the disks. Snapshots for undo do not count, or no deletion would make room; they give way when disks fill.
A clone counts in full, since compactions will part it from its source. A pattern of names exists because whoever may create tables could otherwise make another.
We first checked it at the door. The second seed of the simulation found that a change which reaches a server before its shard does has no table there yet, so it is now checked where the shard takes it.
At 5 MB a second, a table with a limit of 100 MB stopped at 110 MB.
