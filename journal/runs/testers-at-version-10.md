# Independent tests at version 10

Seven models that had not written the code tested it on real processes. They shared one machine of 32 cores with builds, at a load of up to 140, so their times say little.

| at | part | found |
|---|---|---|
| `2e3b458a` | the core | CO9 to CO12 |
| `2e3b458a` | clients and connectors | CN11 to CN17 |
| `2e3b458a` | the operator's tools | OT8 to OT12 |
| `279dffef` | the fixes of scans, shares and a gateway's operations | BC1 to BC5 |
| `9f1057b2`, `dc59bb7f` | the fixes of undo, backups and standbys | BS1 to BS3 |
| `28b0d752` | the fixes of expiry, starvation and filters | BH1 to BH4 |
| a draft of `29d9e261` | closes without a flush | BL1 |

Each has [its page](../bugs/README.md). The thirteen from BC1 on were caused or left by a fix that had a passing test, and one of them, BS1, destroyed a backup.
Their own fixes have not been tested independently. Nor have those of CO9, CO10, SD1 and the undone splits of K34. Of the testers' programs for these, only those of BH1 to BH3 were run again.

## What held

- Writers raced range deletes, truncations, restores and loads for over 1,000 rounds, mostly with kills. Seven tables went unchecked after a write ended as unknown, probably by CN7.
- Tokens and increments applied once amid 780,000 other tokens, lost replies, kills, moves and splits.
- 199 tables survived 18 pauses of the active coordinator, and a restart of everything.
- An upgrade from `67bf8071`, its roll-back and finalizing, under TLS on full disks.
- The shaded client beside HBase's jars, on Java 17.

Nothing ran on S3, YCSB or an old gateway.

## Recorded runs at `2e3b458a`

All held under [the mended judge](judges-at-version-9.md), which their tester found to be as strict. The longest outage was 52.5 s, in `clocks`.

| scenario | seeds |
|---|---|
| `rows-storms` | 936586202, 818571487 |
| `rows-power`, `rows-clocks` and `rows-cuts`, on zones | 2867722350, 2118831093 and 1456516279 |
| `rows-impatient` | 367203761, 397817148 |
| `rows-disks` | 392972822, 338612329 |
| `rows-wide`, `rows-calm` | 691473535, 11663936 |
| `rows-stalls`, `rows-crashes` | 743612805, 997403929 |
| `few-clocks`, `clocks`, `one-host` | 705626572, 603501387, 190025069 |

At `28b0d752`, 15 of the 16 programs for callers' bugs held. That of PC16 made too few requests in its time, on six shared cores, which is no pass.

## Fresh seeds of the simulations

| at | simulation | seeds | failed |
|---|---|---|---|
| `2e3b458a` | the store | 150 from 710000 | 3 by SD2 and SD3, and 3 by [a race in the drill](../changed-checks.md#a-race-at-the-start-of-a-simulated-run) |
| `2e3b458a` | the file service | 150 from 720000 | 2 by SD1 |
| `1a7850c4` | the store | 25 from each of 740000, 741000, 742000 and 743000 | 5 by that race |
| `1a7850c4` | the file service | 60 from each of 730000, 731000, 732000 and 733000 | 1 by SD1 |

## The upgrade from `67bf8071`

Its first run, with the seed 606321509, failed. It shared three cores with a build and a simulation, and 27,013 requests failed, four of them before any node was restarted. Scans waited for up to 76 s. We count that under T1, and read only the first ten of its 1,417 violations.
With the seed 872658529 on eight cores, and the later build `dc59bb7f`, no request failed.

## The main job

`drill rack-loss --shape twentieth` ran in turn on an idle machine. Each run checked about 43 million writes, and all passed. The ranges show no difference.

| build | seeds | blackout from the fault, s |
|---|---|---|
| `2e3b458a` | 572077487, 502782685, 211300560 | 2.07, 1.19, 1.34 |
| `a839b9d3` | 1282576980, 1240817890, 430844495 | 1.61, 1.41, 1.38 |

## Leads, none reproduced

- ST4 may be back at any size while two racks stay down.
- The cure for blind standbys does nothing on HDFS.
- Two slow backups to different places can hold every lane for a whole file.
- After a takeover, a restore can be admitted before a running one has claimed its room again.
- A gateway that has been idle since version 10 was finalized makes its next operation without attendance.
- Stretched polls on a starved machine may widen K34's window.
- Repeated truncations can fill the allowance for handed-over edits with their undo snapshots.
- A recovery that spilled kept a batch waiting for 68 s, on starved cores.
- A server may not notice a new coordinator at the same address unless one of its calls fails. It would then repeat nothing to that one.
