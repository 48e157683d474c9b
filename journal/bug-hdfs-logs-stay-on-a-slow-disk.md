# On HDFS, a slow disk, or a second hung one, stalls logs for over 10 s

Id: E16, E17. Status: open.

Found by: a tester, with real processes, who attacked the fix for E15. The causes are by reading.

## What a user sees

With three DataNodes, requests wait up to 18 s, where 10 are promised for one fault, and a coordinator can be deposed or a healthy server evicted. Nothing was lost. Stop the DataNode whose disk is at fault.

- **E16.** One disk takes 1 to 2.5 s over each sync. It showed in 4 runs of 4.
- **E17.** A second disk hangs just as the first heals. It showed in 3 runs of 3, and not with 5 s between them.

## What is known

**E16.** A slow sync raises what the log takes for usual, so it stays on a disk that [is already marked](bug-hdfs-one-hung-disk-of-three-stops-every-log.md). And any probe that ends clears the mark, however slow it was, so logs move back.

**E17.** Each spare file that heals doubles the time that the next round of spares is given. A new round should begin as soon as a disk is marked.

No fix has been tried, and **no test shows either yet**. The same tester found E15's test too lenient: it allows 15 s and hangs one disk, where its first form allowed 5 s and hung each in turn.
