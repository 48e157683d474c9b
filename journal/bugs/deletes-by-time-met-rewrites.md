# A delete by time lost a live version, or brought a dead one back

Ids: TC4, TC5. Status: fixed, before any release.

Found by: an independent tester, who ran `ModelTest`'s deletes by time on 1,000 fresh seeds. Sixteen failed: eight lacked a cell, and eight had one too many. CI's 60 seeds had passed.
The same tester had just read the code, and found it sound. That reading took a compaction's result for settled, and a limit for something that changes only between rewrites.

## A live version went (TC4)

A column has versions 1 and 2 in a file, under a limit of 2. A delete takes version 2. The limit is lowered to 1. A compaction of that file, which does not reach the delete, counts version 2 and drops version 1. The column is then empty.

Rewrites apply the present limits to an old stretch of history. That was safe while a delete took all earlier versions with it. The same could happen to a seal, a merge of runs or a spill.

**Fix.** A rewrite counts no versions if a delete that spares older ones lies after its inputs, and may have been made under other limits (`EarlierDeletes`). A shard knows that of its own deletes. Those of earlier owners are all in doubt.
A file's summary now says whether it has such a tombstone, in one byte that is written only then. A compaction for garbage that could not count takes all files instead, after a flush. Spills never count, since the rest of the log is unread. That rule had two holes, and [was replaced](compactions-counted-deleted-versions.md).

| option | why not |
|---|---|
| Count nothing while any later tombstone exists | A table that both overwrites and deletes would never lose its old versions |
| Merge the later tombstones into the rewrite | Exact. But it holds memory tables for the length of a compaction, and reads all later files |
| Begin a period when a limit is lowered, as when it is raised | It does not say whether a later delete came before that |

None of the three was built.

## A dead version came back (TC5)

Under a limit of 1, version 2 hides version 1. A seal, flush or compaction drops version 1. A delete of version 2 finds no dead version, and so logs no tombstone for one. The server dies before that rewrite is recorded. Its heir has the old files or the log, and shows version 1.

**Fix.** The delete takes every gap that *may* hold a dead version: each one below a deleted version that has as many versions above it as the lowest limit which the family has had.
We first wanted to remember what this owner's rewrites had dropped. But an owner may also have read runs, where its own heir must replay the log.

**Cost.** A family's or row's delete now logs a tombstone for each column that loses a version at its limit, and not only for those that store a dead one. Under a limit that was once lower, it logs a range for each older version of the column. Neither was timed.

## Tests

In `DeletesByTimeTest`, seven cases that failed without the fixes: the delete in five places under a lowered limit, a full compaction, and a run that its heir does not use. The sixteen seeds pass.
