# An independent test of version 11's cells, a table's settings, and the cures of time

The tester had written none of the code. The machine was fully loaded, so all of this is reading, tests of one shard, and the simulation.

## What broke

| found by | |
|---|---|
| `ModelTest` on 1,000 fresh seeds, a quarter of them with blocks by columns | 16 failed: [a delete by time lost a live version, or brought a dead one back](../bugs/deletes-by-time-met-rewrites.md) |
| 600 appends that return 100 KB each, beside increments whose replies are lost, and a killed server | [The increments ended as unknown](../bugs/returned-values-pushed-out-retries.md) |
| A wide row on the last machine of three | [It could not be read](../bugs/wide-row-on-a-last-machine.md) |
| Reading | [Snapshots did not count attributes](../bugs/snapshots-did-not-count-attributes.md), and a change that only returns a value used the reserve of full disks |

All are fixed. The worst two were missed by a careful reading, and found by seeds alone.

## What held

- **Disabling a table, or making it read-only, under 25 increments a second.** In 320 seeds of six rounds, each round had slow logs or not, and one of: a killed, paused or cut-off server, a takeover, a split, a move, a slow client. A snapshot taken just afterwards had every write that was ever acknowledged, and none that had failed with no effect.
- **The last machine of three, with only a local client.** Alterations, a raised limit, a load, a snapshot, a split, a restart and a takeover all went through. Nothing expired early or came back, and timestamps stayed within 3 ms.
  Cells with a limit of 30 or 40 s that were written just after that time lasted 175 s. The time remembers a step for three minutes, and the manual now says so for this case.
- **By reading only:** the units of `ANY_MILLIS` wherever a timestamp meets a time, a load's timestamps, tests of columns in reverse and in pieces, and that a backup takes its version after its snapshot.

## Changed checks

The drills' window for expiry, a move's placement, the excuse for full disks and the tests of stated limits were compared with the old ones. Each is as strict, but for a move beside a quarantined shard, where the argument holds.
R3's argument, that only a hostile writer fills a shard's memory, had stopped being true when appends began to return values.

## Not run

Nothing on real processes, but for the stored clusters of earlier versions. So no gateway, client of the last release, export and import, or backup into another cluster met the new requests here. Nor did salvage, lagging writers, or a range that returns under changed limits. SD8's cure was only read.
