# Further tests and the first closing runs at version 10

All shared one machine of 32 cores, at a load of 40 to 230, so their times say little. They ran while fixes were still being made, and each holds only for its commit.

## Independent tests

Eight models that had not written the code tested it on real processes. Each find has [its page](../bugs/README.md).

| at | part | found |
|---|---|---|
| `99824313` | the core | CO13 to CO16 |
| `99824313` | clients and connectors | CN18 to CN24 |
| `99824313` | the operator's tools, also on S3 and HDFS | OT13, OT14 |
| `d4fdc030` | the fixes of time and expiry | BT1 to BT3 |
| `66d06c97` | those of the client and the gateway | BG1 |
| `31b2607a` | those of takeovers and salvage | BK20, by reading |
| `09933493` | those of undo, loads and backups | BP1, BP2 |
| `da65e9d3` | those of [the old leads](leads-at-version-8.md) | BD1 to BD3 |

Two fixes lost acknowledged writes though their tests passed, and were undone: [marked puts](../bugs/marked-puts-were-lost.md), and [taking a read error for damage](../bugs/unreadable-copy-gave-no-answer.md). Each had traded a delay for a rule about what may be thrown away.
Nobody else has tested the mends of BT3, BG1, BK20 and BP1. The fixes of SD2, SD3, N21, N26, RV3, CO5, CL15, RD1 and K34's old disks were at most read.

The record of clients' requests held at `99824313` in `rows-crashes` 921240796, `rows-power` 290453665, `rows-storms` 922549532, `rows-disks` 20631997, `rows-cuts` 48151623, `racks` 967565829, `clocks` 625635809 and `power` 23065030.
`full` 681405519 **broke** by CO16, and held after the fix, though with other faults. `racks` 7300419 on three zones **broke** with 122 s offline, beside another cluster on four cores. We count that under T1. It held alone.

## The testers' programs

| at | programs | held | the others |
|---|---|---|---|
| `99824313` | 167 from the tests of `67bf8071` | 157 | CL15, RV3, ST11 and UP9 **broke**. RC3, SN5, PC8, GW1, ST3 and RV4 did not stage their case |
| `c07f9fb0` | CL15, and the 11 for upgrades | 11 | UP9, which calls constructors that no manual showed |
| `db3dbe98` | 65 from the earlier hunt | 63 | K11 **broke**, as is known. S1 made too little load, and held at `31b2607a` |

CL15 and RV3 have since been fixed. The pages of RC3, SN5, PC8, GW1 and ST3 have their later runs. RV4's truncation had not ended after 190 s, though no read waited over 1.1 s. That program has still never held.

## Simulations and drills

| at | what | result |
|---|---|---|
| `99824313` | the file service, 1,000 seeds from 810000 | All passed |
| `99824313` | the store, 1,000 seeds from 820000 | [Two **failed**](../bugs/two-seeds-with-wrong-times.md) |
| `db3dbe98`, `1cfbe20b` | 42 planted bugs in simulations, and 4 on real processes | All were caught |
| `1cfbe20b` | the failover table in thirds, with the seeds 405944105, 1380464475 and 1827205572 | [Two of 91 cases **failed**](../bugs/two-failovers-took-over-ten-seconds.md) |
| `1cfbe20b` | `coordinator-restart` 519459318, on seven shared cores | **Failed** by K19, with 34.1 s. We stopped it there |

CI failed at `99824313` by [a wrong judge](../changed-checks.md#refusals-on-full-disks-in-a-storm). At `3c768446` it failed because YCSB made no call in its one second, on overloaded cores. YCSB's clock ran while the binding loaded the client, which is the likely cause, so it now does that first.

[What the fixes cost](cost-at-version-10.md) was measured on an idle machine.

## Not run

The other drills at their full length, the other scenarios of the promises, and `drill fleet` for the failures that were seen at 600 servers.
