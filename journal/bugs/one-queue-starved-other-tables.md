# One held table's queue stopped the operations of others

Id: PC14, PC15. Status: fixed.

Found by: an independent test of procedures at `67bf8071`.

**How it showed.** With 10,000 range deletes behind a held table, another table with 100 shards could not be created (PC14).
A snapshot that waited for a held table held up its namesake on another, and all behind that. A new expiry that waited for a restore held up a clone (PC15).

**Cause.** One queue could take all the memory for live operations. And a waiter bars later ones at every lock that it wants, so waiting spread by way of a snapshot's name.

**Fix.** A large request that joins no queue is judged only by the operations that run, and the engine keeps an eighth more room for any that joins none.
A snapshot whose name a live operation has claimed is refused. Setting an expiry only shares the snapshot.
Barring others only once a waiter's table is free was rejected: a snapshot's deletion or expiry could then overtake the restore that waits for it.

**Tests.** `HeldUpOperationsTest.oneTablesQueueLeavesRoomForTheCreationOfAnother` and `aHeldTableHoldsUpNoOtherByTheNameOfASnapshot` failed before.

**Cost.** Live operations may take an eighth more memory. The second of two snapshots with one name is refused even if the first is later rolled back.
