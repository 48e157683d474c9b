# On HDFS, files wait for a hung disk, and logs for a slow one

Id: N39, N57. Status: open.

Found by: the fixes of [E15](hdfs-one-hung-disk-of-three-stops-every-log.md) and [E16](hdfs-logs-stay-on-a-slow-disk.md), which left them.

**N39.** A process looks for hung disks only when one of its logs needs a spare. Until then a flush that meets one waits for Hadoop's limits. With Hadoop's defaults, the NameNode also offers a silent DataNode for ten minutes.

**N57.** A log leaves only a disk that is over a second slower than the others. Every append waits for one that is less slow.

No fix has been tried for either.

**Tests.** `HdfsDefaultsTest.soDoesAFileThatIsBeingWritten` and `andOneThatIsUnderASecondSlower` are the expected failures. They run in real time, but a busy machine only makes them fail more surely.
