# On full disks, a scan of a recovered shard keeps rebuilding its pieces

Id: CO5. Status: open.

Found by: an independent test of the core at `3267f43f`, on real processes.

## What a user saw

The owner had 45 MB unflushed all over one shard, and its heir had `--flush-memory-mb=12`. The disks filled, and the owner was killed. Gets worked, but a scan of 1,500 rows took 36 s, or timed out at 70 s on busy cores. With room it took 2 s. With default options it held.

## Cause

By reading, `WalBackedFiles` keeps only a sixteenth of its memory limit of rebuilt pieces. A scan merges all pieces, so each block that it reads builds a whole piece again. No fix has been tried.

## Test

`RecoveryTest.alsoOnFullDisks` is the expected failure: a scan's first page does not come in 30 s of virtual time. The test before it is the same with room, and passes.
