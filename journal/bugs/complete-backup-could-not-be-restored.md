# A backup was listed as complete, and could not be restored

Id: BK3, BK5 (N3), BK8, BK9 (AS2), UP10 (DR9), AS1. Status: fixed.

Found by: an independent test of backups at `67bf8071`, one of upgrades (UP10), and a review of what the code assumes of S3 (AS1, AS2).

**How it showed.** `backup create` completed, and the restore was refused.

| id | trigger | cause | fix |
|---|---|---|---|
| BK3 | A server lost its mount in its last batch, and wrote to its own disk | The coordinator took each server's word | Before the manifest it lists each folder that the manifest names, and compares sizes. A server also looks for the header before each file that it writes |
| BK9 | S3 answered an upload with an empty 200 | The SDK takes that for a success | An upload needs an ETag, and is tried again without one. BK3's check stands behind that |
| BK5 | One bit of an earlier backup had rotted | A file of the right size was shared unread | It is read and checked, and copied again if that fails for any reason. So is a file of the same attempt, after a takeover |
| AS1 | A bucket's rule expired the earlier backup's files | The date of expiry was dropped | An object with such a date, or one that is thawed only for a while, is not shared |
| BK8 | SeaweedFS lists no folder named `docs.versions`, and nothing under a prefix with `.` | A backup was known only by a listing of its own folder | Each backup also has a flat entry in `index/`, so that name now works. One that no listing shows does not begin |
| UP10 | The cluster was finalized during the backup | Each server chose the form of a key by its own version | It goes by the version in the header, which is now stored once |

**Options.** For BK8 the proposal was to refuse whatever a listing lacks. That would refuse a name which the manual allows, and [the prune](prune-destroyed-a-good-backup.md) wanted a second record anyway.
Prefixes with `.` cannot be refused where a place is parsed, because the procedure log of an older build may hold one. One request for each file, in place of listings, would take hours for a million files in S3.

**Tests.** In `RepositoryContract`, for a folder and for SeaweedFS: `aBackupWhoseFileIsNotInThePlaceCannotFinish`, `aRottenFileIsCopiedAgainAndNotShared`, `aNameThatMeansSomethingToTheServerIsListedAndSpared`,
`aBackupThatNoListingShowsDoesNotBegin`, `filesHaveTheFormOfTheVersionInTheHeader` and `aFileThatThePlaceWillDeleteIsNotShared`. `OddRepliesTest.anEmptySuccessDoesNotCountAsStored` uses a mock. All failed without their fixes.

**Cost.** A later backup reads every byte that it shares, at the operation's rate, so it takes about as long as a `verify` by all servers. With a rule of expiry nothing is shared.
