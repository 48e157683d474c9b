# A node with a hung disk would not say that its copy was empty

Id: ST9 (N28). Status: fixed.

Found by: an independent test of the file service at `67bf8071`.

## How it showed

A writer moved to a spare on two nodes just as the disk of one hung. The other restarted, and the log could not be fenced, though two sound disks had all of it.

## The cause

A node whose disk counts as dead refused to be a witness, lest a sealer choose a length that nobody can supply.

## The fix

It still answers if it has synced nothing of the segment, since there is then nothing to supply. The rule of sealing is unchanged: in `segment.pml` any witness is enough.
`UnusedSparesTest.aNodeWhoseDiskHangsStillVouchesThatItsSpareIsEmpty` was seen to fail without the fix, which has no known cost.

## What is left

If the disk had synced some of a segment on two copies before it hung, the fence still waits for it, as in [F3](log-on-two-copies-needs-both.md).
