# Design C: splitting the log ahead of the death

## The problem

With design A, splitting took 3.6 to 4.9 s of a blackout of 4.3 to 6.3 s at `small`, and 28 to 43 s at `twentieth`
([benchmarks](../runs/earlier-benchmarks.md)). Design B removes passes over the network, but still reads and replays every
unflushed edit. Only work done before the death can make the blackout independent of the log's length.

## What we built

A server works in *rounds* (`server`'s package `ahead`). It notes the log's end, seals every shard, and writes one
file: the runs that no earlier file has, and a *manifest* of where all its current runs lie. The coordinator records
the manifest's place. An heir reads the runs where they lie, and only the log's *tail* is left to split.

Only the first option in each row was built. The others were reasoned about.

| question | chosen | not chosen, and why |
|---|---|---|
| where the sorted edits come from | the shards' memory, which is grouped and sorted already | each closed segment of the log, as first designed: it reads, splits and sorts every edit again |
| files | one for a round, shared by all shards | one for each shard, which is flushing: 400 files a round |
| who knows the runs | the manifest; the coordinator has its place | the coordinator: 600 servers would each record 400 runs every few seconds |
| what a report says | every file still needed; the coordinator records the difference | the files to delete: a server's mistake could then not be refused |
| when | when the tail's size times its age reaches 8 MB times 1 s | every 8 MB: at Tidewell's 370 KB/s that leaves up to 70,000 edits for every heir to look through, where this rule leaves under 2 MB at a round every 5 s |

## Why it is safe

Every edit before the tail must be in a listed run or in a *recorded* flush.

- **A flush that is written but not recorded** has taken its runs, so the manifest lacks them. The round waits until
  each shard's ledger has recorded the counter at which its runs begin. The manifest names that counter too, and the
  heir checks it: edits missing at the very end of an epoch would leave no gap to notice.
- **A shard that opens** during a round writes only after the noted end. One that **closes** has recorded everything.
  If one is **dropped** with edits that only the log has, the round is given up.
- **A report that is lost** is sent again, and one with an old number changes nothing. One that comes **after the death**
  is refused. The death is recorded before the fence, so all heirs see one manifest.
- **A file that is never reported** is never referred to, because a round builds only on the last recorded manifest.
  The sweep deletes it once its server is dead or has had a later file recorded.
- **An heir's own death** adds a bequest and takes none away. A manifest lists only the runs of its server's own epochs,
  and its files last as long as that server's log.

One quiet shard's run keeps a whole shared file. That is bounded, since a shard that holds on to old log is flushed. It [proved too loose a bound](age-releasing-logs.md).

## Checks

The simulation draws the pace by seed, from a round every 30 ms to none, and chaos has a low threshold too.
`./refloat drill simulation --seed 1 --seeds 20` had no violation, and 60 recoveries that needed runs. Three planted
bugs (`./dev plant NAME`) were each caught:

| bug | first seed to fail | what showed it |
|---|---|---|
| `manifest-before-record` | 25 | not every server and shard came back after healing |
| `tail-noted-after-seal` | 9 | the same |
| `manifest-of-the-dead` | 82 | invariant: a manifest kept without its log |

## First figures

`./refloat drill rack-loss --shape small --fault kill --observe 4s --log-mb N`, one run each, with no violation. **The
machine was busy with other work**, so they cannot be compared with each other or with the targets. Times are in seconds.

| commit, seed | load average | log a server | unflushed, unsplit (MB) | from detection | fence | split | open | client | disk bytes per client byte |
|---|---|---|---|---|---|---|---|---|---|
| `3b9ab2f`, 1768078149 | 194 | 256 MB | 823, 3.3 | 2.15 | 0.22 | 0 | 1.27 | 0.66 | 11.6 |
| `96fb7c4`, 1596536542 | 45 | 32 MB | 109, 2.4 | 0.66 | 0.09 | 0.12 | 0.28 | 0.17 | 7.1 |

The tail is as short as planned, whatever the log. **The budget of 0.35 s is not met**, and no profile had been taken.
[Later runs](recovery-opening.md) have one.

**A wrong guess:** we expected each edit to be written about twice more. `drill steady` had 4.4 bytes on disk for each
client byte before, and 13.3 with splitting ahead. A round writes every merged run again, on three copies.
[Sealing less often](steady-disk-bytes.md) brought that down.
