# Backups and restores took all the memory, room and time that they liked

Id: BK1, BK2, BK4 (DR2), BK10, BK13, PC13, N41. Status: fixed.

Found by: an independent test of backups at `67bf8071`, and one of procedures (PC13). The manual admitted N41.

| id | how it showed | cause | fix |
|---|---|---|---|
| BK1, BK2 | Eight backups to S3 ended every server, again after each restart. Eighty restores stopped one for 45 s | Each batch had four lanes of its own, and each lane held three copies of a part | A server has four to eight lanes, by its heap, which files take in turn. A part is kept in pieces, and never copied |
| PC13 | A thousand backups made the coordinators depose each other | Each had a thread at once, which read every header | Four run at a time for each place and direction |
| BK10 | A manifest that was 512 MiB too long ended every coordinator, again after each restart | It was gathered before its checksum was looked at | A header may have 64 KiB and a manifest a sixth of the heap. A large one is checked before it takes any memory. A backup whose manifest is over that limit does not complete |
| BK4 | A restore that did not fit used up the reserve, and left its files for five minutes | Nothing asked for room, and the rollback condemned nothing | It asks storage for its room first, servers stop once storage is full, and the rollback sweeps the restore's folder |
| BK13 | A slow backup set the pace of all others, even after it was cancelled | One throttle for the server, and nothing ended a batch | Each operation has a throttle, under one for the server. A batch ends when nobody has asked for it for 20 s |
| N41 | An admin could have nodes write into their own folders | No check | A folder is refused if it, or one above it, has the marks of a node's |

**Options.** One queue for all places would let four backups to a hung place keep every restore waiting. The catalog knows only which disks are full, and logs each change,
so the room comes from a new call to each file node. A server is not told the folders of the other nodes on its machine, so N41 goes by their contents.

**A failed attempt.** A throttle for each batch had to wait out its last piece before it answered. At a low rate no progress showed for minutes, which `BackupTest.aCancelFreesTheName…` caught.

**Tests.** All of `BackupLimitsTest`, `BackupTest.onlyAFewBackupsToOnePlaceRunAtOnce`, and in `FolderRepositoryTest`, `aHeaderOrManifestOfAnImpossibleLength…` and `nothingIsWrittenIntoANodesOwnFolder`. All failed without their fixes.

**Cost.** A fifth backup to a place waits for one of four, and holds its table's lock meanwhile. Operations with very low rates could hold all of a server's lanes for the length of a file each, and [now share them](slow-backups-held-every-lane.md).
