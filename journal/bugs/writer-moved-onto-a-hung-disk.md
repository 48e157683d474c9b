# A writer moved to two copies, of which one was on a hung disk

Id: F10. Status: fixed.

Found by: a tester of the core promises, with real processes.

## How it showed

A cluster had three file nodes. One disk hung, another node was paused for a second, and then the nodes were restarted. No coordinator could take over, because its log could not be fenced, until somebody replaced the disk. Nothing was lost.

## The cause

The writer had left the hung disk for the other two nodes. When one of those lagged, it avoided only that one, and [claimed](unused-spares-blocked-the-fence.md) an old spare on the third node and the hung disk.
Nothing could be stored there. But after a restart [a segment of two copies needs both](log-on-two-copies-needs-both.md) in order to be sealed.

## The fix

A writer claims no spare of two copies while one of its nodes has been slow, however long ago, and has not been seen to sync since. It stays where it is, and makes a new spare, which tests the disks.

`TwoCopiesTest.aHiccupDoesNotDriveALogToTwoCopiesOfWhichOneIsOnAHungDisk` failed without the fix. The tester's program holds with it.

## What it cost

On three nodes, if one disk is slow and another node then fails, appends wait until a new segment has been made on the slow disk. A disk that hangs at the very moment when a writer moves to it is still the open bug F3. By reading, so is one that hung while the writer was idle, since nothing has then found it slow.
