# Cuts heed the limits of the nameless caller

Id: VG3. Status: open.

Found by: an independent test of [the fix of cuts](cuts-ended-servers.md), which caused it.

**How it showed.** With `limit pause '' --reads`, a named reader's `cutKeys` gave no keys and no error, where it gave seven before and after. A reader whose own reads were paused still got its keys.
By reading, HBase's `split(table)` then succeeds and splits nothing.

**Cause.** `ReadersCuts` moves each cut to a visible row with a scan of its own, which names no caller. The coordinator's `ChooseSplitKeyRequest` does not say who asked. A refused scan counts as one that found no row.

**Cure,** not tried for lack of time. Pass the caller's origin through `CutShardRequest` and `ChooseSplitKeyRequest` into those scans, and report a refusal as an error.

**Test.** `ReadersCutsTest.aPauseOfNamelessReadersLeavesOthersTheirCuts` is expected to fail.
