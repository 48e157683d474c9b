# A blocking scan was shed after a stretch with no rows

Status: fixed.

Found by: [the independent check of the promises](../runs/promises-at-version-13.md). On busy cores, a loop over a sparse table's rows failed with `OVERLOADED` after 2 s of its 70. The manual says that a blocking scan waits an overload out.

## Cause

A reply with no rows renews the page's timeout. `PageFetch` made the new timeout from the table's own transport, and not from the one for bulk work with which the page had been asked for.
So after an empty shard, or a stretch that a filter left out, the scan's next request counted as a future that nobody waits for, and a server or the client itself could refuse it.

## Fix

Whoever asks for a page says how its timeout is renewed. That also replaces the special case for the pieces of a get.

Test: the client's `OverloadTest.soDoesABlockingScanAfterAStretchWithNoRows`.
