# Very many deletes at single timestamps fill a server's heap

Ids: TM2, TM3. Status: open.

Found by: an independent test of deletes by time at `4aec7cd4`.

## How it showed

After 3.5 million versions of one column had been deleted by their timestamps, a flush ran a server of 256 MB out of memory, and then its heir (TM2). A heap of 512 MB bore 3.9 million.

After 311,000 such deletes, ten to a change, 32 gets of that row at once did the same (TM3). Deletes of one range for each change did no harm.

## Cause

`Deletions` puts each range of a scope's tombstones into a `TreeMap`, at about 100 bytes of heap for 4 in the log. `FileMaker.sift` charges none of that to its meter. A read does charge it, but `VisibleVersions.noteTombstone` lets off every tombstone of under 64 bytes, however many there are.

## A cure, not yet tried

Keep the ranges encoded, merge them as the column is passed, and charge what is held. To charge alone would turn the crash into a flush that never fits.

Test: `UnchargedMemoryTest` finds that a flush allocates about 200 bytes for each deleted timestamp, and that a read is charged nothing for small tombstones. Both cases are expected to fail.
