# One rotten bit in the leader's snapshot could stop the catalog

Id: F6. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** A member of the catalog had missed so many changes that it had to copy the leader's files. One bit of the leader's snapshot had rotted, so every copy failed its checksum.
Once two other members were lost, the three that remained could commit nothing.

**The cause.** A member that was behind copied only from the leader. And a running member never read its own snapshot again: it would have written a new one after more changes, but those needed the member that was behind.

**The fix.** The member tries the leader and then every other. Whoever is asked for its files reads its snapshot through in the background, and writes a new one from memory if it is damaged. The next try then succeeds.

`CatalogGroupTest.aMemberThatIsBehindCatchesUpThoughTheOnlySnapshotInReachHasRotted` found no leader for a minute without the fix. The hunt's reproduction `RottenSnapshot` holds.

**What it cost.** A snapshot that is copied is also read once or twice by its owner. Applying a change takes a lock that is nearly always free.

## Attempts to break it

An independent reviewer read the diff for a snapshot that is frozen between two changes, or deleted as the older of itself, and found neither. Nothing new was run.
