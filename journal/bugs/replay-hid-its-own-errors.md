# Replay hid its own errors

Id: DS9. Status: fixed.

Found by: a review of the design at `4aec7cd4`, by reading.

**How it showed.** `LogReplayer` took any exception for a gap in the log, even one from applying a record. With a newer snapshot it skipped there and logged nothing. Without one it reported a damaged log, and sent the operator to look at the disks. A standby whose replay differed from the active coordinator's work could so pass every simulation.

**Cause.** Damage had no type of its own. A wrong checksum, a missing entry and a bug were all `IllegalArgumentException` or `IllegalStateException`.

**Fix.** Damage is now a `LogGapException`, or storage's own failure. Anything else that replay goes round is logged as an error, with its stack, and counted in `refloat_procedure_replay_bugs_total` (`ReplayFailures`). The simulations fail on any logged error. That covers applying an entry, reading or fencing one log while the other serves, and decoding a snapshot whose checksums are right.
Each skip over a gap is logged and counted. A second reading from the other logs is logged too.

The reader still takes the snapshot. That was made from the same log, and its maker did get past the entry, so to stop would cost a standby and save nothing.

**Elsewhere.** An `Error` on the thread that decodes a long stretch left the reader waiting for ever, and now reaches it. `LogRescue` logged a bug in saving the state at the level for debugging. Neither has a test.

**Tests.** `ReplayFailuresTest`.

**Cost.** None.
