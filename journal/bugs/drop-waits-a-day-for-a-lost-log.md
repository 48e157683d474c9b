# A drop waits a day for a log that is lost

Id: CH1. Status: open.

Found by: a review of the checks at cluster version 9, which asked why the three small tests of `LostLogTest` ran for over five minutes.

**How it shows.** A dead server's log is missing, or has lost its end. A plain drop of its table commits, and then stays at "close each shard and keep its files". The name stays taken. Nothing is lost.

**Cause.** The snapshot for undo must have every acknowledged write, so the drop waits for the log. It goes on only when that snapshot expires, after a day. The test set no limit on the drop, so it waited through a day of virtual time.

**Not fixed.** No attempt was made. To give the undo up at once would make a drop final that did not ask to be, though the log may yet return. A better cure is to refuse a plain drop before its commit while a log of the table is known to be lost.

**Tests.** In `LostLogTest`, `aPlainDropOfSuchATableDoesNotWaitADay` is expected to fail. The others demand that a purging drop ends at once, and a plain one when its day is over.
