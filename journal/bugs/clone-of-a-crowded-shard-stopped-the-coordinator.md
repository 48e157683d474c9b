# A clone of a shard with thousands of files stopped the coordinator

Id: TN1. Status: fixed.

Found by: [an independent test](../runs/independent-test-of-manifests.md), which asked what bounds each new record of the log.

**How it showed.** A bulk load gave one shard 3,700 files with keys of 4 KB, and the table was dropped before they were compacted. `undrop` then made every coordinator that took over resign at once, again and again.

**Cause.** A [manifest](../decisions/snapshots-as-manifests.md) comes back as one record, and has at least one whole shard. That was 30 MB here. A record may have 28 MB, while the message that opens a shard may have 64. A restore of a backup logs whole shards in the same way, and always has.

| option | verdict |
|---|---|
| Load a manifest over several records | The state, its image and the model would need a part that is half there |
| Refuse the clone | The undo would be lost |
| **Never store a part that is so heavy** | Chosen. It stays in memory with all parts after it, and counts in full against the limit, as before version 12 |

A backup with such a shard is now refused before it begins. So is the restore of one that was made earlier, which cannot be had back.

**Test.** `SnapshotManifestsTest.aShardWhoseListOfFilesExceedsARecordOfTheLogComesBack` failed without the fix. The fault in a backup's restore was only read from the code, and `PartSizeTest` tries only the bound.
