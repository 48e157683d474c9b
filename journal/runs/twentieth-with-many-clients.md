# `twentieth` with a hundred clients

Each run had a virtual machine of 32 cores (AMD EPYC) to itself, which also ran the clients. Its host had other tenants, and *wait* is how many seconds its processors waited for the host's.
Two builds in one table took turns. Every run that ended had each answer checked, and none was wrong.

    ./refloat drill rack-loss --shape twentieth --log-mb 64 --warm-up 25s --observe 5s --clients N

## One client, at version 11

| | `421a3865` | `21009b0f` |
|---|---|---|
| blackout from the fault, s | 1.56; 1.54; 0.96 | 1.18; 1.01; 1.18 |
| bystanders' p99, ms | 570; 517; 475 | 455; 406; 330 |
| p99 before the fault, ms | 66; 52; 67 | 50; 56; 57 |
| wait, s | 41; 0.7; 0.8 | 19; 0.6; 1.0 |

The blackouts overlap, so they show no gain. A write cost the newer build 27 to 30 µs in the client, 101 to 107 in servers, 40 to 45 in file nodes and 10 in the control nodes.

## A hundred, before the path was rebuilt

| | `421a3865` | `f3a6af25` |
|---|---|---|
| blackout from the fault, s | 10.1; 3.7; 3.5 | two were stopped after 230 s; 6.6 |
| p99 before the fault, s | 31; 63; 1.9 | 2.5 in the third |
| the whole drill, s | 167; 173; 116 | over 230; over 230; 203 |
| wait, s | 454; 315; 0.6 | 560; 3.9; 0.8 |

So the client's new state machine, which cost a tenth more with one client, had made a saturated machine much worse. [Two amplifiers](../bugs/clients-searched-themselves-to-a-standstill.md) were found afterwards.
In the run that ended, the last shard had opened after 1.9 s, and the other 4.6 s lay between that and the clients' answers.

## With the beat, lanes, standing streams and one admission

`32b60c9f`, alone. Its runs alternated with three that had `--data-mb 100`, none of which ended within 420 s.

| | first | second | third |
|---|---|---|---|
| blackout from the fault, s | 3.5 | 3.2 | 2.7 |
| the last shard opened after, s | 1.1 | 1.3 | 1.3 |
| brownout, s | 11 | 9 | 9 |
| p99 before the fault, s | 4.7 | 1.2 | 1.4 |
| µs a write: clients, servers, file nodes, control | 76, 158, 43, 16 | 66, 165, 41, 16 | 64, 165, 40, 15 |
| wait, s | 32 | 2.8 | 0.5 |

We expected the gains of `drill steady` to carry over, and they did not. Clients fell from 106 µs, but servers rose from 134, and the machine was as full as before.
On a full machine these costs add up to its 32 cores whatever the code does, so they say who has the processors, and not what a write needs.

## Shedding stopped the drill

Six runs of `d5c5eaba` and of a variant whose beat stretched to 30 ms all failed, on a host that made them wait for 80 to 260 s. Five gave no figures, and their violations were not printed. The sixth had a blackout of 6.0 s.
A small cluster on four cores showed the likely cause. Servers had just begun to shed any lasting shortfall, and refused the drill's canaries, which ended the run. Canaries now [come again](../changed-checks.md#others).

With that, `--shape tiny --clients 100 --writes-per-s 30000` on four busy cores ran to its end (seed 2117076870). It failed: some writes of its fifth second were answered 61 s later.
We guessed at shedding, but [the client was the overloaded party](../bugs/overloaded-client-buried-its-calls.md).

## Version 12 beside the last release

| | `421a3865` | `a2e06e15` |
|---|---|---|
| blackout from the fault, s | 5.3; 8.5; 4.3 | 3.0; 2.3; 2.7 |
| of which after the last open was recorded | 3.1; 6.8; 2.1 | 1.4; 1.1; 1.3 |
| brownout, s | not reported | 8; 8; 8 |
| p99 before the fault, s | 28; 18; 2.9 | 2.9; 1.6; 1.2 |
| bystanders' p99, s | 31; 23; 4.1 | 3.3; 1.8; 1.9 |
| µs a write: clients, servers, file nodes, control | not reported | 69, 154, 42, 15; 67, 160, 42, 16; 67, 160, 42, 16 |
| wait, s | 237; 47; 0.6 | 57; 1.1; 2.4 |
| seeds | 422945100; 1283579706; 1058758837 | 623943926; 1891190578; 1246240477 |

The host was busier in the old build's first two runs, so the fair pair is the last: 4.3 s against 2.7. On a quiet host earlier that day, the old build took 3.5 s.
The machine is still full before the fault, and every target is missed by far. We did not count the requests that were refused. No run with data at rest has ended yet.

Each run was followed by `bench ycsb --records 200000 --each 8s --threads 64 --only A,C`, to see what blocked callers pay. The old build's first ran out of time, and the new one's verdicts were cut from the output, so these show only that nothing is plainly slower.

| thousands a second | `421a3865` | `a2e06e15` |
|---|---|---|
| load | 11.0; 11.7 | 12.6; 13.6; 13.6 |
| A | 29.1; 31.4 | 26.8; 33.6; 32.9 |
| C | 47.7; 53.8 | 52.2; 67.2; 61.2 |

## With merged calls and direct sockets

`5860e02f` also has all else of version 13 until then, such as limits, grants and the counts of usage.

| | `261d578e` | `5860e02f` |
|---|---|---|
| blackout from the fault, s | 3.47; 3.34; 1.91 | 2.92; 2.41; 1.62 |
| brownout, s | 10; 9; 7 | 9; 9; 7 |
| p99 before the fault, s | 3.8; 1.2; 1.9 | 0.41; 1.17; 0.76 |
| requests refused before the fault | not reported | 236,684; 20,452; 118,890 |
| bystanders' p99, s | 4.7; 1.7; 1.3 | 1.4; 1.9; 1.1 |
| µs a write: clients, servers, file nodes, control | 79, 163, 48, 18; 66, 163, 43, 16; 67, 161, 43, 16 | 66, 152, 43, 16; 67, 154, 43, 16; 57, 146, 41, 30 |
| wait, s, with the two runs below | 27; 1.3; 1.7 | 1.6; 2.1; 1.5 |
| seeds | 1948833861; 2017116214; 533558445 | 61332419; 31308346; 1017258246 |

**The machine is still full, and every target is missed.** Servers took 6% less, where two of them on four cores had taken [22% less](../decisions/direct-sockets.md#all-of-it-together). We did not find out why.
The blackouts overlap. The lower p99 may be owed to the refusals, which we did not tell apart by cause. In the last run the phase of opening was reported as below zero.

Each run was followed by two short ones.

| | `261d578e` | `5860e02f` |
|---|---|---|
| `steady --clients 300 --warm-up 15s --measure 5s`: µs a write, all roles | 594; 552; 526 | 471; 475; 558 |
| its p99, s | 19; 16; 20 | 14; 16; 15 |
| `bench ycsb --records 100000 --each 5s --warm-up 4s`, thousands a second: load | 11.0; 12.0; 11.3 | 12.6; 12.1; 12.9 |
| A | 24.6; 24.4; 23.6 | 24.3; 23.6; 26.9 |
| C | 55.1; 50.2; 52.2 | 45.4; 45.8; 53.8 |

That warm-up was far too short for `steady`, whose nodes have the optimising compiler: both builds were still behind, so those figures are of a start, and not of a write.
**C was an eighth slower in two runs of three.** So short a run cannot show whether that is a loss, or whose.

## What to try next

Profile all 32 cores at once. A scaled-down copy has now twice promised more than the whole gave. Three suspects are the 6,000 connections that are made as the load begins, the client's polling, and 67 copies of the code that evict each other from the caches. [That was tried next](twentieth-profiled.md).

## What wasted time

Nine runs of the fleet drill and of this one with data were stopped by limits that we had guessed too short, and gave nothing. Run a new command once before timing it six times.
