# Every four flushes waited for a look at all shards

Id: RV3. Status: fixed.

Found by: an independent test of recovery at `67bf8071`.

## How it showed

An heir with 15,900 small shards and full memory opened some 50 orphans a second. After 101 s, half were still offline.

## The cause

Only `MaintenanceScheduler`'s look at all shards started flushes, at most four of them. A look took 0.1 s, and a flush far less. The flushes that snapshots, drops and truncations await had the same pace.

## The fix

A look lists all flushes that are due (`FlushQueue`), and one that ends starts the next. The next look replaces the list. A shard that has been flushed since it was looked at is passed over.

## The test

`UpkeepTest.flushesThatAreDueDoNotWaitForALookEach` charges looks virtual time. Its first form charged each shard a millisecond, and passed without the fix, since flushes then ended in the middle of a look. It now charges in one lump.
