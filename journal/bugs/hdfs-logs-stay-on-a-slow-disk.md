# On HDFS, a slow disk, or a second hung one, stalled logs for over 10 s

Id: E16, E17. Status: fixed.

Found by: a tester, with real processes, who attacked [the fix for E15](hdfs-one-hung-disk-of-three-stops-every-log.md).

## How it showed

With three DataNodes, requests waited up to 18 s, where 10 are promised for one fault, and a coordinator could be deposed or a healthy server evicted. Nothing was lost.

- **E16.** One disk took 1 to 2.5 s over each sync. It showed in 4 runs of 4.
- **E17.** A second disk hung just as the first healed. It showed in 3 runs of 3, and not with 5 s between them.

## The causes

**E16.** `HungDisks` marked the disk, but a log left its DataNodes only when a sync took twice as long as usual, and slow syncs had become usual. And any probe that ended cleared the mark, however slow it was, so logs moved back.

**E17.** The spare files that had waited for the first disk all ended at once, and each doubled the time that the next round of spares is given. Also, a pipeline of two was never examined, so the second disk was not found until the first had been let back in.

## The fix

- A pipeline with a marked disk is worse than any without, and a log leaves it, in the middle of a sync if need be.
- Any sync that takes over a second has the disks compared, however long syncs usually take. A pipeline of two is compared together with the disks that it avoids.
- A mark is cleared only by a probe that takes under half of the time that the disk failed to meet, or when the disk is seen to beat another that hangs.
- A new round of spares begins as soon as a disk is marked. Spares that were open at the same time double the time for a round only once.

The rule of two copies in two racks is unchanged.

## Tests and runs

`HdfsDefaultsTest.aLogLeavesASlowDiskAndStaysAway` failed without the fix for E16, and `SparePipelinesTest.norDoManyThatWereHeldUpTogether` without that for E17.
`aLogLeavesAHungDiskThoughThereAreOnlyThreeDataNodes` again hangs each disk in turn and allows 5 s, as E15's test first did, and one of its writers lives through all three. It passed with the old code too, since its hangs are too short for spares to pile up.

The tester's two scripts were run once each with the fix: four hangs in a row, and 30 s each of syncs of 1.2 and 2.2 s. No request took over 4 s, nobody was evicted, and no write was lost.

## What it cost

A log now has two copies, not three, for as long as one of only three DataNodes is over a second slower than the others. While every disk is that slow, each process writes up to six files of one byte every few seconds.

## What is left

A disk that is less than a second slower is kept, and every append waits for it.
By reading: a probe that the NameNode refuses, in safe mode or during a failover of a pair, never counts as a sync. If all three are refused nothing is marked. If just one is, a sound disk is avoided until its next probe. We ran neither.
