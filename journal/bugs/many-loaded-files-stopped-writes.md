# A load of many files stopped its shards' writes

Ids: SN9, DA12. Status: fixed.

Found by: independent tests of loads and of data at `67bf8071`.

## How it showed

After a load of 12,000 tiny files a put failed at 70 s, with 11,219 files left.

## Cause

A shard refused writes from 64 files on, whoever had made them. A merge took twelve, and choosing it was quadratic in all.

## Fix

The refusal is there to hold back writers whose flushes outrun the compactions. So it now also needs 16 files more than the fewest that the shard has had since it opened. From 64 files on, one merge takes up to 1,024 small neighbours, or 64 MB.

The wide merge alone would not do, since a thousand large files still take minutes. Refusing such a load would break the promise of 250,000 files.

Cost: a shard that is behind may gain 16 more files each time that it moves. Its reads are slow until it is compacted, as before.

Tests: `ManyReferencesTest.manySmallFilesTakeFewMerges` and `writesDoNotWaitUntilALoadIsCompacted`, seen to fail without the fix.
