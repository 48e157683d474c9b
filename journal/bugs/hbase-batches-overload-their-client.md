# HBase's batches from many threads overload their own client

Id: HB7. Status: open.

Found by: an independent test of HBase's API at `4aec7cd4`.

## How it showed

Many threads put long lists through one connection, and 145,763 of 320,000 puts failed. It is a twin of [an earlier bug](long-batch-overloaded-its-client.md) of the native client.

## Cause

`BatchRun` sends parts of a fixed 8 MB through `writeAllAsync`, which bypasses `BatchPacer`. Blocking calls and mutators now wait out what a server sheds. But the client's own refusal, when its 256 MB are taken, still reaches the program, where HBase's client would wait and try again.

## A cure, not yet tried

Pace all of a connection's batches together, and send what was refused with no effect again until the deadline.

Test: `ClientMemoryTest` gives 40 mutators a put of 8 MB each.
