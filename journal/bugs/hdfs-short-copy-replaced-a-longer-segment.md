# On HDFS, short copies replaced a segment that was known to be longer

Id: F40. Status: fixed.

Found by: a tester, by reading. The developer then showed it by a test.

**How it showed.** A log's writer had moved on from a segment and died before closing it. Two of its three DataNodes came back with old disks, which is past the fault model, while the third was away.
The fence succeeded, and put the short copy in the segment's place for good. The third DataNode's sound copy was then of no use.

**The cause.** `SegmentRecovery.read` took what two copies agree on for the whole segment, even where the next segment's first entry showed that acknowledged entries were missing.

**The fix.** A segment whose end is known is recovered only once that end has been read. Until then the fence fails and is repeated, and says how an operator can settle for what is left.

**The test.** `HdfsRestartTest.oldCopiesDoNotReplaceASegmentThatIsKnownToBeLonger` failed without the fix. With it, every entry is read once the third DataNode is back.

**What it cost.** Such a log now holds up its shards until a sound copy returns or an operator accepts the loss, even if the missing entries had been flushed already. No format changed.
