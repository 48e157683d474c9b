# A refusal for want of a version denied a copy that was still on its way

Id: RD4. Status: fixed.

Found by: an independent test of upgrades at `67bf8071`, as a lead from reading. A test then showed it.

## What a user saw

A truncation whose first try was held up got "needs cluster version 6" at its second, with the effect `NONE`. The first would have run if it arrived after finalizing.

## Cause

Such a request has no stored form, so its refusal uses up no token. The client knew that of [an unknown field](retry-denied-what-had-happened.md), and not of this.

## Fix

Both are now one kind, `TooNew`, and leave the effect unknown if an earlier copy was sent. Any of them may be known by its words, since released coordinators send nothing else.

## Tests

`AdminTest.soIsARefusalThatAnUpgradeWouldEnd`, whose second case failed without the fix.

## Cost

None.
