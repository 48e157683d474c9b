# After a cold start on HDFS, the coordinator did nothing for 36 s

Id: E5. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** A cluster on HDFS, whose coordinator had been restarted seven times in its life, was killed and started again.
The coordinator became active after 41 s, with a log of a few hundred entries. The brief allows 30 s for millions.

**Cause.** A standby waits longer for each generation that was claimed and never wrote, so that slow rivals do not depose each other for ever.
It counted those from the last entry that it had *read from a log*, and ignored its snapshot. On HDFS an open log cannot be read once its DataNodes have restarted,
so every generation of the cluster's life counted as a failed claim. For the same reason it did not see that the log was its own, in which case it need not wait at all.

**Fix.** `Standby` takes its position from the replica before each read too, and so from a snapshot.
If no snapshot was made in the last generation, it still cannot know whose log that is, and waits 4.5 s.

**Test.** `TakeoverTest.theGenerationsBeforeASnapshotAreNotTakenForFailedClaims`, for the same name and for another. Both failed without the fix. The hunt's reproduction `ColdStartIdles` took 41.1 s before, and 2.8 s after.

**Cost.** None.

## Attempts to break it

An independent reviewer read `Standby`, and found nothing. The position only decides when to take over. It is the fence that keeps a takeover safe, however early it comes.
