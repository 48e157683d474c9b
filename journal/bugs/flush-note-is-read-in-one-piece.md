# A large flush note ends the coordinator at every start

Ids: LM3. Status: open.

Found by: an independent test of limits at `4aec7cd4`.

## How it showed

With no coordinator, a server flushed about 7,000 times in a table of 400 shards with split keys of 4 KB. At the default age of a flush that takes nine hours. Its note then had 146 MB. The server was killed, and a coordinator of 256 MB ended with `OutOfMemoryError` at every start, so the shards stayed offline. With 5,000 flushes it held. A server of 256 MB ended of its own reports in the same way.

## Cause

`ControlWire.encodeFile` copies both keys into every file that a report adds or removes. `FlushTracker` keeps all unrecorded reports, in no budget. `FlushNoteWriter.write` makes one array of them, and `FlushNoteReader.reportsIn` parses all of it before it records any.

## A cure, not yet tried

Leave out a range that is the shard's own. Write and read a note one report at a time, and refuse writes before unrecorded reports fill the heap.

Test: `CrowdedServerTest` finds 20 KB of note for each flush in the simulation. It is expected to fail.
