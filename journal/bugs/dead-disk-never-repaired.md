# A disk that died under a running file node was never repaired

Id: F1. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

## How it showed

A data disk began to fail every call, or to hang, and its file node went on running. The node stayed "live" and ready, and `status` said that no copy was missing.
So dead disks piled up under data that nobody read, until three of them shared a file.

## The cause

A node was alive as long as it sent heartbeats, which need no disk. The scrubber and the inventory both began by listing the disk, and gave up if that failed. The drills' bad disks all healed within seconds.

## The fix

A working disk is now a part of being alive. Every two seconds `DiskProbe` lists a folder, and writes, syncs and reads back a small file. If that has failed for 20 s, or one call of it has taken 20 s,
the heartbeat says so and the catalog counts the node as dead. Everything else is what happens to any dead node: it is waited for a minute, and its copies are made elsewhere.
`status` shows it as `dead-disk`, `/ready` fails, and the alert `RefloatDiskDead` fires. The node comes back by itself after a probe that succeeds in time.

- A write that fails for lack of room is no failure of the disk. A slow disk counts only if a single call takes the whole 20 s. The time is counted in heartbeats, so a paused process is not blamed.
- A dead disk is still tried as the last source for a copy, since one that takes no writes can often be read.
- A folder of copies that cannot be listed counts as empty, so that repair verifies what should be in it.
- A twin: a node answers a fence from memory. With a hung disk it could name a length that only it had, and the fence then never ended. It now refuses once its disk is dead.

`DeadDiskTest` shows all of these but the folder. With the probe's count switched off, six of its seven cases failed; the seventh is the one in which nothing may be called dead.
The hunt's reproduction `DeadDisk` holds, with a failing disk and with a hung one. The file service's simulation now draws a disk that never heals, and a chaos run of two minutes or more ends with a storm over one.

## What it cost

Each node syncs 512 bytes every two seconds, to a new file named `probe`. Heartbeats and the catalog's records have a new field, `NodeInfo.disk_dead`. The 20 s are four times the sum of `--silence-ms` and `--stall-ms`.
If all disks hang for that long, all nodes count as dead until some seconds after they recover.

The probe sees a disk that fails as a whole. Single bad sectors are still found only by reads and by the scrubber.

## Attempts to break it

An independent reviewer read the probe against full, slow and paused nodes, a catalog that is away, and all disks at once, and found no false verdict.

**One thing broke.** Linux commonly makes a file system read-only when it meets an error. But a node opened a copy for reading *and writing* in order to serve a read, so such a disk could never be the last source after all, and a file on three of them was called lost.
Reads and the scrubber now open copies only to read. The `READ_ONLY` case of `DeadDiskTest.disksThatAllStopWritingAreStillCopiedFrom` failed before that.

`status` and `/ready` had no test. `LocalClusterTest.aFileNodeWhoseDiskFailsIsShownAsThatAndIsNotReady` now has both, with real processes.

Two limits remain, known from reading. A dead disk's *open* segments cannot be sealed from it, even if it can be read. And an idle node whose folder is emptied under it counts as dead until it is restarted, since that looks the same as a disk that was unmounted.
