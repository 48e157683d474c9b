# Flush notes piled up, and one that did not fit stopped a recovery in silence

Id: RD15, RD16. Status: fixed.

Found by: an independent test of recovery at `67bf8071`, as a lead. A test then showed it.

**How it showed.** With a note whose numbers did not follow the record, shards stayed offline and `refloat check` gave no reason (RD15). The test plants that note: no way for a server to write one is known. A minute with no coordinator left 175 notes, each longer than the last (RD16).

**Cause.** A report was checked outside the retries of its reading. Notes were deleted only once a coordinator was back.

**Fix.** A note that does not fit is reported and read again, like a malformed one. To pass over it would lose the edits that the log no longer has.
A server keeps its last two notes, since `lost abandon` falls back on the one before the newest. A reader whose note is deleted under it lists them again.

**Tests.** `NoCoordinatorTest.aNoteThatDoesNotFit…` and `aLongOutageLeavesFewNotes` failed without the fixes.

**Cost.** There is no third note to fall back on. Each note still grows by some 200 bytes for each flush of the outage.
