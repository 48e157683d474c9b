# The alteration of another family began a wide row's read again

Id: GW19. Status: fixed.

Found by: an independent test of the clients at `2e3b458a`, as a lead.

**How it showed.** Amid operations, a long filtered read of a wide row that nobody wrote ended `ROW_TOO_LARGE`, "kept changing". That run was not repeated. Two causes were found in a shard's own tests, and [the other](wide-row-begins-again-after-a-move.md) is open.

**Cause.** Each piece carried a fingerprint of the whole schema, and any difference began the row again. The tenth time fails.

**Fix.** The fingerprint covers only the selected families, with their limits and horizons. It never passes between builds, since a reopened shard begins the row again anyway.

**Test.** `CutRowTest.onlyTheAlterationOfASelectedFamilyBeginsARowAgain` was seen to fail without the fix.

**Cost.** None.
