# Thirty servers, then 120, then 600

A minute of the full cluster costs 25 core-hours, so the problem was to learn as much as possible before paying for it.
[The benchmarks](earlier-benchmarks.md#tidewells-size-on-188-machines) have every run. This is what each step changed.

## Before any machine

We read the code for whatever grows faster than the work, and listed fourteen suspects. Each was measured on one machine, by
counting calls and bytes more than by timing. Those that mattered have entries: [twenty clients undo all
batching](../decisions/client-fan-in.md), [opens were sent again whole](../decisions/coordinator-slow-opens.md), [heirs gave up on slow
splitters](../decisions/scale-slow-splitters.md), [the map cost followers times changes](../decisions/scale-shard-map.md), and [everybody polled the
catalog](../decisions/catalog-among-600.md). Most cures were in before the first run on separate machines. So no such run shows
what any one of them is worth, and we do not know whether 600 servers would have passed without them.

## 30 servers: how much machine does a server need?

We had planned one core for each server and its file node, since 30 of each had run on one machine of 32 cores.

| a machine has | live load before the fault | busy before it | from detection |
|---|---|---|---|
| 4 cores, 4 servers, 4 file nodes | 25 s | 100% | 12.2 s, and the backlog grew for the 40 s that we watched |
| 4 cores, 4 servers, 1 file node; a quarter of the log | 90 s | 65% | 4.9 s |
| **8 cores, 4 servers, 1 file node** | 45 s | 45% | 1.33 s |

The plan was wrong in two ways. Twenty clients cost more than one, and the tunnel and the host take a share. And eight young JVMs
keep four cores busy with compiling for most of a minute: after 90 s the optimising compiler still had 17% of a profile. The recovery
then sends every hot path back to it, since it is the first time that these servers meet an inherited run.

So a cluster with no idle cores does not recover in a second, and may not catch up at all until its load falls. No write was lost in that
run and no request failed, but one waited 36 s. [docs/operating/deploying.md](../../docs/operating/deploying.md) asks for a third of the cores to be idle.

Two cores a server made the full cluster 1,484 cores and not 832. But building the backlog is bound by the doomed servers' processors, and
with twice the cores it took 100 s and not 260. A run fell from a planned 10 minutes to 4, and so cost less than the smaller one would have.

The two members' clocks agreed only to 4.2 ms, of the 5 that fail a run. They now [measure their drift](../decisions/drill-members.md#one-clock).

## 120 servers: nothing new

0.72 s from detection. A server used no more processor than at 30. We ran every case once and went on with the same commit.

## 600 servers: the slowest of many

Nothing broke. What grew is the tail, because a blackout is a maximum over 560 heirs and 20 clients:

| from the fault, s | the first shard | half | 90% | 95% | the last |
|---|---|---|---|---|---|
| first run | 2.23 | 2.51 | 2.66 | 2.87 | 5.16 |
| second | 2.31 | 2.63 | 2.77 | 2.81 | 3.14 |
| third | 2.39 | 2.72 | 2.86 | 2.89 | 3.06 |

In the first run the heirs had opened every shard 0.9 s after detection. The late twentieth were all watched by one load machine, which
had lost 36% of its time to its host. We thought of replacing it, and did not: the next run found it healthy. Nothing was changed between the three.

## Wrong guesses

- We expected 15 to 30 s for 80 GB unsplit, and feared the 60 s. It took 8.7 s with the coordinator killed, which is less than at 30 servers.
- We expected the full size to fail once, and kept a budget for it.
- We feared 360,000 connections, full disks, and tunnels that could not carry a client's packets. With one file node a machine there
  were a quarter as many connections, the disks that we looked at stayed under 5.3 GB of 8.3, and a client's tunnel took 0.7 of a core.

## What it cost

| | core-hours |
|---|---|
| 30 servers, five runs | 32 |
| 120 servers, four runs | 77 |
| 600 servers, six runs | 762 |
