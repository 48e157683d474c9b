# Straight to the heirs (design B)

**Problem.** Design A writes the whole log again, three times over, and no shard opens until the last task of its log is
recorded. Its cost to the coordinator also grows with the log: a record for each task, and a piece of each for every orphan.

## What we built

The fence's record gives each orphan a *bequest*, and heirs read the fenced log, which stays the durable copy.

| how edits reach an heir | trouble | built? |
|---|---|---|
| Each heir reads the whole log | 14 heirs read 2 GB each | for a tail of up to 16 MB, and as the last resort |
| Splitters push to heirs | Who got what becomes state that must survive deaths | no |
| Each shard asks each splitter | 800 shards x 140 stretches are 112,000 calls | only for what does not fit in memory |
| Each heir asks each splitter once, for all its shards | Its shards open only when it has seen every stretch | yes |

A splitter is a cache, so every failure has one answer: read the stretch again. It drops a group once it has handed it
over. It answers "working" within a second, since with a plain timeout an overloaded cluster would have every heir give
up together and read everything itself; [design A did the like](../runs/recovery-first-twentieth.md). An heir states an
allowance of memory, and gets the smallest groups that fit. The rest come as sizes and are fetched during replay. These
choices were reasoned, not measured against each other.

A dead log is counted among shared files, under its path, so the sweep and the invariants needed only one new rule.

## A against B

    ./refloat drill rack-loss --seed 1 --shape small --fault kill --unsplit [--coordinator-option=--recovery=storage]

At `17e380a`: 300 orphans, 821 MB, 3.3 million edits. **One run each, on a shared machine** (load average 38 to 53 on 32
cores), so these show little more than that B works.

| | A | B |
|---|---|---|
| blackout from detection, s | 2.57 | 2.10 |
| fence, split, open, s | 0.12, 1.97, 0.46 | 0.18, 1.80, 0.11 |
| bystander p99 and longest, ms | 388, 475 | **670, 838** |
| CPU of the survivors, s | 65 | 56 |
| disk bytes in the blackout, GB | 2.9 | 1.6 |
| log split by each survivor, MB | 68 to 103 | 69 to 151 |
| edits replayed by each survivor, thousands | 309 to 457 | **214 to 559** |
| records and calls for two dead servers (`LargeClusterTest`) | 181, 168 | 39, 28 |

We expected B to be several times quicker, and it is not. None of this has been profiled yet:

- Splitting takes nearly as long without writing its output, so writing was not what made A slow here.
- B should write next to nothing, yet 1.6 GB reached the disks. An heir sets aside memory for the whole tail before it
  knows its share, and that may start flushes of its own shards.
- The heirs' loads are uneven. The three deaths were declared one by one, so the first log probably took too many heirs.
- Splitters read 864 MB, so about 5% was read twice.

## At `twentieth`: a miss

`./refloat drill rack-loss --seed 1 --shape twentieth --unsplit`, at `17e380a`, one run, load average 20 to 45: 4.5 GB and
40 million edits under 100,000 writes a second, with no violation. The blackout was **10.9 s from detection, against a
target of 5**: fence 0.4, split 5.8, open 1.8, client 2.8. Bystanders' p99 was 4.6 s. A was not run at this commit.

The work was shared as meant. Each of the 28 survivors split 145 to 171 MB and replayed 1.25 to 1.50 million edits, and
nothing was read twice. But the survivors used 348 CPU-seconds, live load included, which is most of the machine, and
5.6 GB reached the disks.

[What a profile then showed](recovery-unsplit.md), and [what a hot shard costs](recovery-hot-shard.md).
