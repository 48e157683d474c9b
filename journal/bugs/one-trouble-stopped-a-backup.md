# One passing trouble stopped a backup, or all backups in its place

Id: BK15, BK16, BK17 (AS7), AS6, AS9. Status: fixed.

Found by: an independent test of backups at `67bf8071`, and a review of what the code assumes of S3 and of network file systems.

| id | how it showed | cause | fix |
|---|---|---|---|
| BK15 | Two servers that could not reach S3 passed a batch back and forth | Work was always offered in the same order | It goes first to those that have failed least |
| BK16 | A backup that was rolled back kept its name, and stopped every prune | Its header was removed once, on the side, after the operation had ended | The rollback waits for that, for up to 30 s, so a successor repeats it. The coordinator then goes on trying for about a day. This also covers a cancel just after the last copy |
| BK17 | One archived header stopped `list`, `verify`, `create` and `restore` | Each read every header, and let the error through | `find` reads only its own, `list` says `unreadable`, and a refusal keeps S3's code. `verify` names a file that it cannot read, and goes on |
| AS6 | One `ESTALE` ended a backup | Every `FileSystemException` counted as lasting | Only its subclasses do. A client of S3 that cannot be built is tried again too |
| AS9 | An upload to a peer that had stopped reading never ended | The SDK limits only reads | A request may take four minutes |

**Option.** A record of each discard that outlives its operation would also cover a place that is away for over 30 s together with a takeover. It needs a new part of the coordinator's state, for a case that `backup delete` mends.

**Tests.** `BackupTest.twoServersThatFailSlowly…` and `aBackupThatIsRolledBack…`, `RepositoryContract.oneUnreadableBackupStopsNoOther`, `OddRepliesTest.aRefusalKeepsItsReason`
and `FolderRepositoryTest.anErrorOfANetworkFileSystem…`. All failed without their fixes. AS9 is one setting of the SDK, and has no test.

**Cost.** A folder that turns read-only during a backup is now tried for ten minutes.
