# On HDFS, a forgotten coordinator kept the new build out

Id: UP6. Status: fixed.

Found by: an independent test of upgrades at `67bf8071`, on real processes.

## What a user saw

One coordinator and one server of `eca08f7b` were left running. That coordinator became active and stayed so, and no new client was served.

## Cause

HDFS turns nobody away. The old coordinator had a server, so it did not resign, and a standby took a call that was turned away for a sign of life.

## Fix

A standby takes over at once from a coordinator that answers as a build without versions. It does not for any other mismatch, where the standby itself may be the old one.

That rule was deleted in `eb9295fe9`, with the other code for versions below 10, and the tester's program is broken again. The manual says to see that every old coordinator on HDFS has stopped, and the new coordinator logs which has not.

## Tests

`ForgottenCoordinatorTest` was seen to fail without the fix.

## Cost

None.
