# A forged scan position showed deleted values

Id: none. Status: fixed.

Found by: an independent test of roles and limits at `67bf8071`, by reading. Our test in virtual time confirmed it.

**How it showed.** A reader lowered the counter in the position of a cut row, and got a value that had been deleted but was still in memory.

**Cause.** The rest of a cut row is read as of the edit and the time in its position, which the server took on trust.

**Fix.** The position's fingerprint of the schema, which clients only hand back, is masked by a keyed hash of the row, the edit and the time (`PositionSeal`). An altered position is told that the row has changed. Each incarnation has its own key, since a position never outlived its shard's epoch anyway. No message changed.
To accept only positions whose sources are still kept was not built, since a server that is short of memory would then never finish a wide row.

**Test.** `WideRowInstantTest.aPositionThatWasAlteredShowsNoDeletedValue` was seen to fail.

**Cost.** Two hashes for each piece of a cut row.
