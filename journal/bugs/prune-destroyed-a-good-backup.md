# A prune, a deletion or a late coordinator destroyed a good backup

Id: BK6, BK7, BK12, PC7. Status: fixed.

Found by: an independent test of backups at `67bf8071`, and one of procedures (PC7).

**How it showed.** A backup that had been verified could no longer be restored, and no command had failed.

| id | trigger | cause | fix |
|---|---|---|---|
| BK6 | A deposed coordinator woke, and stored a manifest that named files which had been pruned since | A manifest could be overwritten | Headers and manifests are stored only if absent, and a successor adopts a manifest that it finds |
| PC7 | One header was missing for a while | Only headers counted as backups | A header, a manifest or an entry in the index each count, and only a deletion removes all three |
| BK7 | The mount was away for milliseconds | A place that is away lists nothing | A prune lists the backups at least twice, and must see one of its candidates in between. A link that leads nowhere is an error |
| BK12 | A folder of files was a link | Deleting a folder fails while it has files, but deleting a link succeeds | Links stay |

A lead was cured with them. A late header beside a complete namesake made `prune` advise deleting that name, which deleted both. Such a header now holds up no prune.

**Options.** A generation in the manifest's key would need no conditional write. But an older generation's manifest can complete the backup while its successor copies, and a prune then deletes the successor's files.
A tombstone for each deleted backup is the plainest positive evidence, but older builds left none, so their leftovers could never be pruned. A record beside the files would vanish together with them when a mount goes,
but would break scripts that count the files. A marker inside `backups/` is absent from older places.

**What that left.** A place with neither `If-None-Match` nor hard links gets only a look before the write, so BK6's window remains there. To refuse such places would break backups that work today.
A backup from before version 9 has no entry in the index, so it is unprotected while both its header and its manifest are missing.

**Tests.** `RepositoryContract`, from `aManifestThatWasHeldUp…` to `aLateHeaderBeside…`, and `FolderRepositoryTest`, from `aFolderThatIsAway…` to `aLinkedFolder…`. All failed without the fix.

**Cost.** One more small object for each backup, and a second listing wherever there was one. The `delete` of an older build leaves the entry, which is then listed as damaged.

## Narrowing what was left

**BK6 in a folder without hard links** is fixed. A writer makes its draft, deletes every other draft for that name, looks for the name, and only then renames its own. So a rival has either renamed before that look, or has nothing left to rename. Two that race may both have to try again.

**BK6 on an S3 server without conditions** is open, since a `PUT` that is on its way cannot be taken back.

| weighed on paper | why not |
|---|---|
| Store manifests by multipart upload, and abort the rivals' | It needs a permission to list uploads, which places that work today may lack. A server that ignores the condition does not say so, so all would need it |
| Have the late writer check its files again afterwards | It has by then replaced the only copy of the good manifest |
| Have each writer first store its list of files under a key of its own, which prunes spare | That would cure it, but is a new stored format |

**PC7.** A backup that begins at version 9 or later now enters the place's older backups in the index. It looks at each manifest again afterwards, so that one which was deleted meanwhile leaves no entry.
The cost is that [OT10](index-and-folders-disagreed.md) now applies to those too, which is a refusal and no loss. A prune enters nothing, since the place may still belong to older builds alone.
Until then, a backup without its two records is byte for byte what an older build's deletion leaves, so PC7 stays open for such places.

**Tests.** `ExclusiveNamingTest` and `RepositoryContract.soDoesOneFromBeforeVersion9OnceANewerOneIsMadeThere` were seen to fail without the fixes. `norDoesItOnAServerThatIgnoresTheConditionOfAWrite` and `andEvenBeforeThat` are expected failures.

## Closing both

Both had stayed open because the cure refuses something that used to be accepted. The rule is now that a refusal beats a loss.

**BK6.** A backup tries the condition out as it begins, and a place that takes a second write is refused. A server that answers 501 is no longer sent the same object without the condition.

| option | verdict |
|---|---|
| Store a probe object twice, whole and in parts, and delete it | It needs the permission to delete, which a locked bucket lacks, and leaves a probe behind after a crash |
| Write the header twice | On the very server that we look for, that damages the header |
| **Write one byte over the backup's own entry in the index, and look at its size** | Chosen. Nobody reads an entry, and the rollback deletes it. It costs two requests |
| Probe multipart uploads too | Not needed once a manifest always goes in one request. It is in memory anyway, and has at most 1 GiB of the 5 GB that S3 allows. `Upload.commitIfAbsent` became `ObjectStore.putIfAbsent` |

Entries and the mark are written without the condition, so the backups on such a server can still be adopted and deleted.

**PC7.** A prune deletes nothing unless the place has the mark `index/~complete`, which `backup adopt` writes after entering every backup. Backups no longer index their elders as they begin:
that could not vouch for one whose records were mislaid just then.

The plain form of this, in which only an empty place marks itself, would have stopped `delete` from freeing space in every place of release 0.0.10, though those are wholly indexed.
But a backup shares files only with its own cluster's, and a cluster's version only rises. So a backup without an entry needs only files from before version 9.
A place in which every file's writer has a header of version 9 or later therefore marks itself, and an empty place is just one case of that.
The mark lies among the entries and sorts last, so a place whose index is away, or has yet to be copied, has no mark either.

What no rule can see is a cluster below version 9 that uses a place after its adoption, and whose backup then loses both records before any prune has noticed it. One that is seen stops prunes until the next adoption.

**Tests.** `RepositoryContract.noBackupBeginsOnAServerThatIgnoresTheConditionOfAWrite` replaces the expected failure of BK6, whose manifest can no longer be reached. `andEvenBeforeThat` was the expected failure of PC7.
