# Sound shards wait behind those whose files are lost

Ids: TW2. Status: open.

Found by: an independent test of recovery beside lost data at `4aec7cd4`.

## How it showed

Three file nodes were down, with every file of a table of 1,200 shards. A server died that had 400 of those, and 10 of a table that had lost nothing. The 10 came back after 80 s in one run, and were offline after 120 s in the other.

## Cause

`ShardOpener.loadInTurn` takes one of a few turns in order of arrival, and keeps it while storage retries a read for 15 s. After 30 s `SlowOpenPolicy` takes all of the heir's shards away, and they queue on the next heir in the same way.

An heir now opens files [by their outlines](../decisions/file-outlines.md) and reads none of them, so the same test has since held, in its one run. It takes shards whose outlines are in no checkpoint, as just after their flushes.

## A cure, not yet tried

Hold a turn only while computing, and let opens that have failed before go last.

Test: `CrowdedServerTest` kills a simulated server just after its flushes, and a read of its sound shard times out. It is expected to fail.
