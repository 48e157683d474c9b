# The failover table and false alarms at version 8

**Only 33 of the table's 91 cases were run,** since four cores need 70 minutes for all. They passed, with no wait over 6.8 s against a limit of 10 s. So did all twelve false alarms, but four of those missed their target of the stall and half a second.
No healthy server was evicted, and no answer was wrong.

Each case ran once at `1f0dc719`, alone on four cores of a busy machine, with a fresh seed.

## `drill failover`

We took every third case, so that each role is sampled, and began on the next third. Evictions include the servers that a case kills.

| role | fault | seed | longest wait, s | takeovers | servers evicted |
|---|---|---|---|---|---|
| server | kill | 94222874 | 3.9 | 0 | 1 |
| server | cut-inbound | 1389504294 | 4.3 | 0 | 1 |
| server | slow-processor | 918560562 | 5.1 | 0 | 2 |
| server | cut-from-coordinators | 1763558860 | 3.4 | 0 | 1 |
| server | rejected-by-servers | 2143409624 | 2.7 | 0 | 1 |
| server | rejected-by-file-nodes | 1874249432 | 3.6 | 0 | 1 |
| most-servers | rejected-by-coordinators | 372159116 | 2.8 | 0 | 1 |
| coordinator | pause | 716397139 | 3.7 | 1 | 2 |
| coordinator | cut-outbound | 2001088378 | 3.2 | 1 | 2 |
| coordinator | cut-from-clients | 1704964718 | 2.2 | 0 | 2 |
| coordinator | cut-from-catalog | 286891517 | 3.0 | 0 | 2 |
| coordinator | rejected-by-catalog | 1412735629 | 3.1 | 0 | 2 |
| standby | pause | 1047510882 | 2.9 | 1 | 2 |
| standby | cut-outbound | 64238507 | 2.8 | 1 | 2 |
| standby | cut-from-file-nodes | 148471242 | 3.4 | 1 | 2 |
| every-standby | cut-from-coordinators | 1210081011 | 3.6 | 1 | 2 |
| every-standby | rejected-by-coordinators | 1823313507 | 3.0 | 1 | 2 |
| catalog-leader | cut-off | 1535480265 | 2.2 | 0 | 2 |
| catalog-leader | lossy-link | 132472835 | 3.4 | 0 | 2 |
| catalog-leader | stalled-disk | 1538123238 | 4.1 | 0 | 2 |
| catalog-leader | cut-from-coordinators | 1046161885 | 6.2 | 0 | 2 |
| catalog-leader | rejected-by-catalog | 49044082 | 4.3 | 0 | 2 |
| file-node | cut-off | 2093232607 | 2.2 | 0 | 2 |
| file-node | lossy-link | 144027665 | 1.9 | 0 | 2 |
| file-node | stalled-disk | 1514562607 | 2.6 | 0 | 2 |
| file-node | cut-from-coordinators | 704342810 | 4.2 | 0 | 2 |
| file-node | cut-from-restarted-file-nodes | 1908534706 | 6.8 | 1 | 2 |
| rack | pause | 209369358 | 3.9 | 1 | 1 |
| rack | cut-outbound | 983691558 | 4.2 | 1 | 1 |
| rack | slow-disk | 177185285 | 2.3 | 0 | 1 |
| rack | cut-from-clients | 788682239 | 3.5 | 0 | 1 |
| server | pause | 1833355835 | 3.0 | 0 | 1 |
| server | cut-outbound | 557625681 | 3.5 | 0 | 1 |

## `drill false-alarms`

Bold is over the target. Every evicted server was in a rack that had stalled as a whole.

| case | seed | longest wait, s | target, s | servers evicted |
|---|---|---|---|---|
| `full-collections` | 1233531841 | 0.67 |  | 0 |
| `server-pause` | 1858197423 | 1.84 | 2.01 | 0 |
| `coordinator-pause` | 1927064600 | 0.41 | 2.00 | 0 |
| `cluster-pause` | 1991873338 | **4.48** | 3.63 | 0 |
| `lossy-link` | 203920142 | 0.90 |  | 0 |
| `heavy-load` | 1782826067 | 1.25 |  | 0 |
| `rack-pause` | 799668844 | 1.04 | 2.02 | 1 |
| `rack-cut` | 1454737985 | 0.86 | 2.03 | 1 |
| `leaders-pause` | 1702975572 | **2.62** | 2.03 | 1 |
| `leaders-cut` | 362011225 | **3.67** | 2.03 | 0 |
| `flapping-rack` | 2077916225 | **1.41** | 1.06 | 1 |
| `loss-after-false-alarm` | 1193018841 | 0.97 | 1.00 | 2 |

In `leaders-cut` there was a takeover but no eviction. We did not trace its wait.

## Before the last changes

These ran a quarter of an hour earlier at `e4de56a7`, and passed too.

| role | fault | seed | longest wait, s | takeovers | servers evicted |
|---|---|---|---|---|---|
| rack | cut-from-clients | 90835253 | 2.0 | 0 | 1 |
| rack | full-disk | 108464302 | 2.2 | 0 | 1 |
| rack | stalled-disk | 69602590 | 3.3 | 0 | 1 |
| rack | slow-disk | 112152747 | 2.3 | 0 | 1 |
| rack | slow-processor | 1788070494 | 4.8 | 1 | 2 |
| rack | lossy-link | 1926219886 | 2.1 | 0 | 1 |

| case | seed | longest wait, s | target, s | servers evicted |
|---|---|---|---|---|
| `full-collections` | 1598778004 | 0.87 |  | 0 |
| `server-pause` | 628660583 | 1.63 | 2.00 | 0 |
| `leaders-cut` | 1383761715 | 1.84 | 2.09 | 1 |
| `flapping-rack` | 11012412 | 0.76 | 1.02 | 1 |
| `loss-after-false-alarm` | 1078897726 | **1.60** | 1.01 | 2 |

## Two cases at once failed

The drill's help says that a case takes two cores, so we first ran two at a time on the four, with seed 1976369834. Five cases of the role `server` broke the limit, and we stopped that run after eleven minutes:
`kill` with 12.1 s, `pause` 15.0, `cut-off` 22.2, `cut-inbound` 20.2 and `slow-processor` 17.2. In the two logs that we read, appends were held up before the fault.

To see whether that was new, version 7 (`e0d8141c`) ran the same way, in turn with this code:

| longest wait, s | `server/kill` | `server/cut-inbound` |
|---|---|---|
| version 7, two at once | 11.6, 14.9 | 16.7, 11.9 |
| version 8, two at once | 26.0, 15.7 | 27.2, 19.1 |
| version 8, one at a time | 3.6 | 3.0 |

Both versions fail with fourteen nodes on two cores. **Version 8 was slower in all four pairs, and we do not know why.** Its threads used the same processor time as version 7's, of which the compilers had nearly a third.
