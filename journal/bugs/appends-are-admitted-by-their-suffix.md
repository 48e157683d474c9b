# Small appends to large values fill a server's heap

Ids: GT2. Status: open.

Found by: an independent test of large requests at `4aec7cd4`.

## How it showed

96 rows in 32 shards each had a value of 9 MB. One batch of 192 appends of a byte ran their server of 512 MB out of memory, in three runs of three. Puts of the same values did not. Two later runs on quieter cores held, and one on a busy machine at version 13 broke again.

## Cause

This is from reading, and not from a heap dump. A change is admitted by its bytes on the wire, but an append of a byte makes an edit of the whole value. `WritePath.tryToWrite` gives back the memory of the read as soon as the edit is queued, and nothing is charged for the edit while it waits for the log.

## A cure, not yet tried

Charge an edit's real size from before it is built until it is durable, and count that in the client's credit.

Test: `CrowdedServerTest` slows the log of a simulated server of 16 MB, which then holds 24 MB of edits. It is expected to fail.
