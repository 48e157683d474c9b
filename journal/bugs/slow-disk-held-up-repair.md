# One slow disk held up repair

Id: ST12. Status: fixed.

Found by: an independent test of the file service at `67bf8071`.

## How it showed

With one disk that needed 5 s for a call, the repair of 360 tiny files was not over after a minute, though sound nodes could have done all of it.

## The cause

Each segment had to find out for itself that the node was slow, as a source and as a target.

## The fix

A target that takes 2 s more than its bytes explain is avoided for 30 s, unless no other node is as well placed. A node asks a source last if that was lately late.
After every three failures a segment's next try gets twice the time, so a slow node that is needed still gets its copy.

`NodeHealthTest.oneSlowDiskHoldsUpNoRepairThatSoundOnesCanDo` was seen to fail without the fix.

## What it cost

Copies that avoid a slow node lie outside their copyset until balancing moves them.
