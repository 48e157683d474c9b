# On a full disk, `machine up` started nothing if it was given its options again

Id: F54. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for [F44](full-disk-kept-nodes-from-starting.md).

**How it showed.** A machine's first `machine up` line was repeated unchanged, as a boot script might, while its disk was full. It said "No space left on device", and started no node. With `--dir` alone it worked.

**The cause.** Given any options, the command saved them anew, which takes a block of the disk.

**The fix.** Options that equal the saved ones are not written again.

**The test.** `MachineCommandsTest.unchangedOptionsNeedNoRoomOnTheDisk` was seen to fail without the fix.

**What it cost.** Nothing. Options that have changed still need room, and are refused without it.
