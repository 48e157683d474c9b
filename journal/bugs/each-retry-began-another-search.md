# Each retry began another search past a damaged entry

Id: F30. Status: fixed.

Found by: a tester, with real processes, who attacked [the fix for F20](search-past-damage-never-ended.md).

**How it showed.** The header of a log entry with 9.6 MB of small 32-bit numbers rotted in all three copies. `lost abandon` did not end, and kept every file node busy.

**Cause.** The search for the next sound entry took longer than the call that needed it. Its result was thrown away, and each retry began another search beside the last, which made all of them slower.

**Failed attempt.** Sharing the answers to `SegmentSalvage` calls was not enough. The reads that then skip the lost entry make the same search, and piled up in the same way.

**Fix.** A file node makes each search once, for either kind of call (`DamageSearches`). A retry waits for it, and the result of a slow one is kept for 10 minutes.
It counts only while the copy is the same file, with the same size and time of change, and the entry that it found is verified again. Nothing is shared for a copy that can still be appended to.

**Tests.** `FileNodeTest.aRetriedReadJoinsASlowSearchPastDamageOrGetsItsResult` and `aRetriedCallForRemainsJoinsASlowSearchOrGetsItsResultUntilTheCopyChanges` were seen to fail without the fix.
The tester's case was run again: `lost abandon` ended in 20 s, and only the damaged entry was lost.

**Cost.** A read that skips entries asks the file system for the copy's attributes first. No format or message changed.
