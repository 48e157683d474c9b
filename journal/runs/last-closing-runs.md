# The last independent tests and closing runs

All shared one machine of 32 cores, mostly at a load of 100 to 270. So they had no cores to spare, and their times say little. [The costs](cost-at-the-close.md) were measured on an idle one.
The runs are at `05d086c6` unless a row says otherwise. One later commit changes the product: the fix of SD6, which nobody but the developers has tested.

## Independent tests

| at | part | found |
|---|---|---|
| `c383f078` | the core, with twelve recorded scenarios that held | CO19 to CO21 |
| `c383f078` | clients and connectors | CN25 to CN29, and the lead to CN30 |
| `c383f078` | the operator's tools | OT15, OT16 |
| `b54a3736` | the fixes of time and undo | BT4, for which [a fix was undone](../bugs/two-seeds-with-wrong-times.md) |
| `b54a3736` | those of storage | BS4 to BS6 |
| `b54a3736` | those of the gateway, backups and commands | BG2 to BG5 |

Each of these testers found something, so more bugs are likely.
The fixes of RR1, RD44, CN26, CN27 and CN29, and the mends of what the last three found, were only read by somebody else. The developers ran the testers' programs for BS4 to BS6, CO19 and CO21 again, and they held.

## The record of clients' requests

Each of the 25 scenarios ran on a fresh seed, with [the mended judge](judges-at-version-9.md). None of 1.8 million acknowledged writes was lost, and no answer was wrong.
`starved` **broke** by T1, with a wait of 62.3 s. The other 24 held.

The seeds: `big` 670688847, `clocks` 241741633, `disks` 601461078, `few-clocks` 871377057, `full` 526079073, `gateway` 373431843, `heirs` 42692267, `mixed` 284398845, `one-host` 8480559, `pairs` 468321563, `partitions` 744980001, `power` 595171727, `racks` 319881895, `rows-calm` 818282787, `rows-clocks` 649455401, `rows-crashes` 351464581, `rows-cuts` 871596145, `rows-disks` 628054249, `rows-impatient` 537343999, `rows-power` 617550044, `rows-stalls` 824726375, `rows-storms` 792896010, `rows-wide` 354395427, `starved` 865372426, `storms` 820154732.

## The testers' programs

| programs | held | the others |
|---|---|---|
| 167 from the tests of `67bf8071` | 158 | RV4, ST11 and UP9 **broke**. GW1, GW4, PC8, RC3, SN5 and ST15 did not stage their case |
| 65 from the earlier hunt | 64 | K11 **broke** |

RV4, ST11 and K11 are known issues. UP9 calls constructors that no manual showed. GW4's program cuts lines out of an example, which took an import with them. With the example's imports shortened, it held at `88a3180c`. The other five were not run again, nor were the adapted copies of GW1 and PC8.

## Simulations and drills

| what | result |
|---|---|
| the store, 1,000 seeds from 920000 | [Three **failed**](../bugs/three-seeds-at-the-close.md) |
| the file service, 1,000 seeds from 910000, at `b54a3736` | Two **failed**: 910628 by SD6, and 910276 by SD7 |
| 42 planted bugs in simulations at `b54a3736`, and 4 on real processes | All were caught |
| the failover table in eighths, two cases at once on four cores | [Four of 91 cases **failed**](../bugs/two-failovers-took-over-ten-seconds.md) |
| `chaos --extras snapshots,files` 672460251, `chaos --tls` 1236916720, `storage` 1375341022, `disaster` 1252822486, `overload` 445261701, `false-alarms` 1846631010, `hostile` 743291215, `zombie` 636732595, `split-burst` 1823767005, `rolling-restart --tls` 2025825989 | All passed |
| `power-loss` 1995183439, `pauses` 1831550255 and `steady` 1728216070, at `b54a3736` | All passed |
| `coordinator-restart` 60163836 on seven cores, at `b54a3736` | Passed, with a replay of 27.9 s. Nothing was changed for K19, so it stays open |
| `fleet` 488122259, at `b54a3736` | **Failed** by [its own count](../changed-checks.md#the-orphans-of-the-fleets-lost-rack), though the rack's shards were back in 1.5 s. With that mended it passed at `88a3180c` |

CI failed at `b54a3736` in two tests. One showed a flaw in the fix of CO2, and the other counted a minute that the fix of PC5 leaves out. Its rolling upgrade from `67bf8071` and back passed there and at `88a3180c`.

## Not run

`lifetime`, `capacity`, `stuck-lock` and `twentieth` at their full sizes, `fleet` with 2,000 servers, and the drills on HDFS. The failures that were once seen on 600 separate servers are still not traced.
