# On HDFS, rival fences once took two old copies for the whole log

Id: E50. Status: fixed.

Found by: CI, at `53c9e726`. Traced by an independent review.

## How it showed

After a restart, two of a log's three copies were old, and the third was whole and up. `HdfsRestartTest.rivalFencesAllFindEveryAcknowledgedEntry` once found 4 entries of 20.
We guessed at a failed read, or at an old copy that passed for current. The second guess was wrong: none did in 733 traced reads.

## The cause

A fence unlocks a restarted DataNode's copy with two calls that carry its own generation stamp. A DataNode obeys only the newest stamp, so it refuses a fence that a rival has overtaken. We treated that refusal like a dead DataNode,
and two old copies were then enough. Rivals are normal, since a follower that sees a fence begun finishes it.

The review ran 100 logs of each kind beside three busy threads:

| old copies | fences | logs that lost entries | with the first fix below |
|---|---|---|---|
| 2 | 3 | 5 | 0 |
| 2 | 1 | 0 | 0 |
| 1 | 3 | 0 | 0 |

It also widened [E22](hdfs-clock-set-back-lets-a-short-copy-count.md). A rival could hold both sound copies, so a lone old one counted with every DataNode up.

## The fix

1. A fence that a rival has kept from a copy does not settle, and tries again with a newer stamp. `aCopyThatARivalFenceHoldsIsWaitedFor` and `soAreTwoBesideOneThatPassesForCurrent` failed every time without it.
   Hadoop has no class for these refusals, so three are recognised by their text.
2. Any other failure of a copy, short of a timeout, is tried once more. A rival that closes a copy moves its files, which by reading can fail a read in other words, and a copy is closed only once. No test forces that race.
   We did not make every refusal count as a rival's, since one bad disk would then stop a fence for good.
3. No fence ends below [the length that the NameNode has on record](two-old-disks-look-like-a-shorter-log.md), whatever kept it from the whole copy. The tests above erase that record, so that they still test the first two.

## Afterwards

With the record erased, the review's program found every entry in 40 logs of each kind. `HdfsRestartTest` passed in both of its runs.

Another test, `HdfsDefaultsTest.aLogLeavesAHungDiskThoughThereAreOnlyThreeDataNodes`, missed its 5 s once, beside other tests' clusters on four cores. Both writers had found the hung disk in time. We did not trace why an append still waited.
It passed five other runs, and four on the code from before these changes, which is too few to tell whether they brought it. The test is unchanged.
