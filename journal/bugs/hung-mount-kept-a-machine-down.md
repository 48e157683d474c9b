# A mount that never answered kept a machine's other nodes down

Id: OP8, N38. Status: fixed.

Found by: an independent test of the operator's tools at `67bf8071`, on real processes.

## What a user saw

`machine up` never ended, and started none of the nodes after the one whose disk hung. It kept the lock that `machine down` needs, and its timer never ran it again.

## Cause

The launch looked at each node's data folder in turn, on the command's own thread. The earlier fix, F53, had given a limit only to the check of the format, and its test hung one file and not the mount.

## Fix

`DiskVisits` visits all nodes' disks at once, with one limit. The check of the format, the saving of a plan and the launch all go through it. A node whose disk is silent is left out and named. The unit has a `TimeoutStartSec`.

To launch each process on its own thread was rejected: a launch that was given up could then happen after the lock had been released.

## Tests

`MachineCommandsTest.aMountThatNeverAnswersKeepsOnlyItsOwnNodeDown` mounts a FUSE folder that nobody serves, and was seen to fail without the fix. It is skipped for a user who may not mount.

## Cost

With a hung disk, the other nodes start after the limit on a disk call has passed twice, or three times if options are given.
