# How reliable CI is

CI had refused two merges, each for another test. We ran its suites on eight cores, as one lane has, of a machine that was otherwise full. Most runs shared those cores with a second suite or a loop, so the times are longer than CI's.

## Tests that had failed

| test | does a run repeat? | cause and cure |
|---|---|---|
| `HostileCallerTest`, costly patterns | No: real threads | [A bug of the gateway's](../bugs/costly-filters-starved-the-gateway.md) |
| `CatalogGroupTest` | No: real threads and sockets | [A race that unseated the leader](../bugs/good-catalog-leader-is-unseated.md#it-came-back-on-a-busy-machine), found by reading and staged on virtual time. The class itself passed eight loaded runs of eight before the fix. A leader that hears no majority for 0.45 s still steps down, which would fail its watch of three minutes |
| `WideRunTest` | It is on virtual time | Probably the runner's guard of 300 s, since the failure's output was not kept. Its twelve seeds were one case, and took 134 s in CI and 196 s here. Each is now a case |
| `SlowHeirsTest` | Yes: three runs had the same schedules | Its seeds' longest outages are 9.4, 27.4 and 49.6 s of virtual time, where 60 are allowed. Only a change of the code can move them |

## The suites

| suite | build | passes | seconds | longest case, in seconds |
|---|---|---|---|---|
| `rest` | `1a32da05` | 1 of 1 | 471 | 25 |
| `files` | `5bd61a6c` | 1 of 1 | 722 | 188, of which 180 are a fixed watch |
| `commands` | `5bd61a6c` | 1 of 1 | 1,416 | 78, `FloodTest.allAtOnce` |
| `hbase` | `97cad7ab` | 1 of 1 | 577 | 103 |
| `upgrade` | `707fd60d` | 1 of 1 | 589 | |
| `drills` | `707fd60d` | 1 of 1 | 877 | 177, the minute of chaos |
| `other-drills` | `052fd6e5` | 1 of 1 | 653 | 171, chaos with trials, whose guard is 720 s |
| `simulated` | `19907e3e` | 1 of 1 | 1,343 | 118 |

One pass says little about a failure that comes once in twenty runs. `HostileCallerTest` passed five whole runs after its fix, and no case took over 6 s.

`SimulatedRunTest`'s seeds are now in three classes. That did not shorten `simulated` here: the lane had other work, and one third began last and ran alone for minutes. It was not timed on an idle machine.
A download that fails is now tried twice more.

## The whole of CI

At `d33a84ed`, on an otherwise idle machine, eight suites of nine passed, and `simulated` took 1,066 s. In `files`, `LogWriterFaultsTest` saw a file node that it had closed confirm a writer.
That case failed 6 times of 60 on four busy cores.

**Our first guess was wrong.** A closed port had its lanes cut on their own threads, and such a thread could first answer one more request. That was real, and is mended with a case in `LanesTest`, but the old case then failed 9 times of 60.
The cause was the test's own race. An idle writer now notices at once that its stream has broken, and goes on to a segment on the other two nodes, whose tokens are rightly good.

The same haste had made the test blind. With a planted bug that asks only two copies, the writer had always left its segment before it was asked, in twelve runs. So `TokenChecksTest` now asks about segments with one bad token, and catches that bug.

## The thinnest margins that are left

1. **`FloodTest.allAtOnce`.** Its 48 puts of 10 MB wait for one flush after another, and each has 70 s. In five loaded runs, all of which passed, the last put with its get took 44 to 67 s, and the scans up to 59 s. In CI the whole class took under 87 s, where it took about 130 here.
2. **The drills with a fresh seed**, above all the two of chaos. A seed may meet an open bug, such as [T1](../bugs/chaos-on-two-cores-has-no-slack.md). `StoreDrillsTest`'s has only the usual guard of 300 s, and took 177.
3. **Fixed waits of 5 to 12 s on real processes**, in `HdfsDefaultsTest` and the tests of certificates that expire. We did not measure how much of them is used.
