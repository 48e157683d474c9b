# On three DataNodes, useless offers of blocks slowed a log that left a hung disk

Status: reduced. A machine that is starved of processors can still miss the limit.

## How it showed

`HdfsDefaultsTest.aLogLeavesAHungDiskThoughThereAreOnlyThreeDataNodes` failed once in six runs on a busy machine, just after the commit "Check HDFS at each start, and record logs' lengths there". That run's output was not kept.
Eight copies of the test at once on four cores failed 29 times in 44, each time because an append took over its 5 s.

We first suspected that commit's new record of lengths, and the test's `crash()`, which resets it. No failure was in either. We did not run the commit before it under the same load.

## Cause

[Finding a hung disk](hdfs-one-hung-disk-of-three-stops-every-log.md) takes two seconds, plus three times as long as the quickest probe. Then a spare segment must open without that disk.
The NameNode's log showed that the writers themselves slowed both steps. For each hang, two writers had it offer about 70 blocks:

- Each opened some 15 spares while it waited, in the hope of other DataNodes. With three DataNodes there are no others, and these spares competed with the probes.
- Once the disk was found, each opened four spares at once. Each of those asked three times for three DataNodes without the hung one, before it asked for two.

## Fix

`PlacementChoice` knows whether the NameNode has more DataNodes than a block has copies. If it has not, a new file asks for two copies at once, and a search that has six spares under way adds only one in each round.
The first six stay, since the order of a pipeline can take it around a cut link. A larger cluster is listed once by each process, and otherwise behaves as before.

The test's three hangs ran in a loop, in three old and three new processes side by side on four cores, for two minutes:

| | hangs | offers for each, median | wait, median | longest | over 5 s |
|---|---|---|---|---|---|
| before | 44 | 70 | 3.05 s | 8.4 s | 6 |
| after | 46 | 28 | 2.84 s | 5.6 s | 2 |

The two halves of the fix were not timed apart. Two new tests in `HdfsDefaultsTest` count instead of timing: a file takes 2 offers where it took 4, and a search of three seconds begins at most 10 spares where it began 18. The old test is unchanged.

## What is left

The wait still grows with the load, by the factor of three, which keeps a slow machine from blaming a sound disk. Counting that allowance from the probes' start would make the factor two; we have not tried it.
A writer on two DataNodes compares no disks if it has just stopped avoiding the third, and finds the hung one about 0.3 s later, through a spare.
