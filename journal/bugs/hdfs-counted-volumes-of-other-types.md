# Empty archive volumes hid that HDFS was full

Id: E24. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for [E18](hdfs-filled-up-with-no-refusal.md).

## How it showed

Each DataNode had a `DISK` volume and an `ARCHIVE` volume. When the first kind filled up, no put was refused. Logs failed instead, servers were evicted, and shards stayed offline. Nothing was lost.

## The cause

`HdfsSpace` added up the room of every volume, though new blocks go only to the types that the folder's storage policy names.

## The fix

It asks for that policy, and counts only those types. At first it counted their fallbacks too, which was [E32](hdfs-counted-volumes-that-it-never-falls-back-to.md). Like E18's fix, this [takes HDFS's superuser](hdfs-tells-other-users-only-a-sum.md).

## The test

`HdfsSpaceTest.norIsRoomOnVolumesOfATypeThatNewBlocksDoNotGoTo`.

## What it cost

One more call to the NameNode with each list of volumes, as a rule every 30 s.
