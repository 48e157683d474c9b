# A quicker CI

## The problem

`./dev test` took 25 minutes on 32 cores, and the target was 15 with no test weakened. It built and linted everything, ran four fixed lanes of eight cores, and then tried the release.
One lane had three quarters of the tests. Most of those are simulations on one thread, and one JVM ran them a class at a time.

## What changed

| change | what it takes off the critical path |
|---|---|
| Error Prone and NullAway have a build of their own, which runs beside the tests | A clean build with them took 197 s. Without them, the build and the release archive together take 63 s. A user's first `./refloat` no longer pays for them either |
| The tests on virtual time run in up to nine JVMs | They end in 299 s. Their old lane was not timed on an idle machine |
| Lanes take suites from a queue, longest first | No lane idles while work is left |
| The file service's tests run beside HDFS's, and the gateway's beside the small modules' | 350 s for runs of 196 and 347 s, and 167 s for 138 and 165 s |

The first run took 13 minutes 32 s, with many more tests than the 25 minutes had. The changes were not timed one by one.

| suite | drills | commands | other-drills | files | simulated | static | rest |
|---|---|---|---|---|---|---|---|
| seconds | 520 | 469 | 398 | 350 | 299 | 241, until it failed | 167 |

Those come to 611 s a lane, so four lanes cannot do much better than 11 minutes with the build. The run used 177 of its 433 core-minutes.

## Not taken

- **Threads in place of JVMs.** A simulation fails if any node logs an error, and the logger is global, so one test's error would fail another.
- **Smaller lanes.** They would use the idle cores. But the drills judge by the wall clock, and sharing their eight cores would change what they test.
- **Dividing `StoreDrillsTest`** (514 s) **or `SimulatedRunTest`** (229 s). Neither ends last, so it gains nothing yet.
- **Linting in the usual folder, behind a switch.** Maven would take classes that it had compiled unchecked for up to date, and check nothing.

## What the first run found

Each change had been tested only with the classes near it, and linted only in the files that it touched. That missed three things: a switch in an untouched file that a new kind of operation left incomplete,
a merge that no longer came in `AutomaticSplitsTest`, and [two kinds of growth](../bugs/servers-kept-what-they-no-longer-needed.md) in the simulated months.

At version 8, `./dev test fast` took 47 s in a built tree on 32 idle cores. The whole suite took 828 s at version 7.

## Computing first, and then real time

Three runs in a row failed, the last with 14 tests after 84 minutes. The lanes were pinned, but crowded within: nine JVMs of simulations shared eight cores with tests that judge by the wall clock, and the lint ran beside a real cluster.

Now the simulations, the lint and the builds that later suites try run first, on every core. Then four lanes take the suites on real time, with one test JVM each. No limit was raised.

| question | choice |
|---|---|
| Which tests of the simulated modules are on real time? | Those whose source names a real clock, sleep, process or socket, found by `grep`. A tag with a rule that demands it would have been two mechanisms for the same list. A test that hides its clock in a helper is missed by both |
| How many JVMs compute? | About one for each core, or for each 3 GB of memory if that is less. Each sees eight processors, as it did in a lane |
| Two lanes, so that a busy host withholds less? | No. The host withheld nothing while we measured, so we could not tell, and it would take 40 minutes |

In the first run two of the six longest simulations began last, and ran alone for minutes. They now have JVMs of their own.

That run shared the machine with eight other builds and clusters, at a load of over 100. It had two failures, both new bugs that repeat on an idle machine: [a leak in repair](../bugs/repair-remembered-deleted-copies.md), and a cycle between packages. No layout can promise a pass while a host withholds half of the processors, which needs [T1](../bugs/chaos-on-two-cores-has-no-slack.md) cured.

`RealThreadsTest` still has loops that wake by themselves. Its case on the real network would hang, which is the open bug JC1.
