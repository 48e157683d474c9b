# On full disks, a scan of a recovered shard keeps rebuilding its pieces

Id: CO5. Status: fixed.

Found by: an independent test of the core at `3267f43f`, on real processes.

## What a user saw

The owner had 45 MB unflushed all over one shard, and its heir had `--flush-memory-mb=12`. The disks filled, and the owner was killed. Gets worked, but a scan of 1,500 rows took 36 s, or timed out at 70 s on busy cores. With room it took 2 s. With default options it held.

## Cause

`WalBackedFiles` kept whole rebuilt pieces, in a sixteenth of the limit on memtables, and pushed out the one read longest ago. A scan reads all pieces by turns, so each was gone before its next read, and was built from the log again.
Lowering `--flush-memory-mb` shrank that room, however much of the heap it left free.

## Fix

Each piece keeps an equal window of its bytes, from where it was last read. So a scan builds each piece once for each roomful of the shard. The room is a 24th of the heap that memtables leave, which with default options is what it was.

## A second bug, which the expected failure had shown instead

With that fix `RecoveryTest.alsoOnFullDisks` still failed, after building each piece just once. Its scan was waiting for itself. A read's first 512 KB had taken the budget's one large overdraft, which the rest of the same read then asked for.
That takes a budget of under 2 MB, so only tests' servers could meet it. The first part of a read now never takes that overdraft.

## Tests

`RecoveryTest.aScanOnFullDisksReadsTheDeadLogOnlyAFewTimes` scans a log of 7 MB. It read 132 MB without the fix, and reads 18 MB. `alsoOnFullDisks` passes unchanged.
The program that found the bug was run again once, on four cores of a busy machine. Its scan took 18 s, and gave every row rightly.

## What it cost, and what remains

The last piece is kept whole beside the windows, which takes up to 2 MB more. With nowhere to write, sorting D bytes in M of memory takes D/M passes, so a shard that is many times the room is still scanned slowly.
