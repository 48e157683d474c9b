# A seal on full disks needed room for a whole segment

Id: ST3. Status: fixed.

Found by: an independent test of the file service at `67bf8071`.

## How it showed

The disks were full when the power failed, and one copy of a log had 16 bytes more than the others. The seal wanted to download all 10 MB, for which there was no room. No shard came back, and no drop ended.

## The cause

A node extended its copy in place only if it had not restarted, since only its memory of that copy said that no stream had the file open.

## The fix

The node knows which files its streams have open, and extends any other in place. Every shorter copy is asked first, and a large tail may use half of the last 8 MB.
To fall back to the two shorter copies was rejected. It would make a failed fetch a reason to drop entries, and with two old disks those are acknowledged ones.

`HinderedFenceTest.copiesThatDifferByOneEntryAreFencedWithNoRoomForAWholeSegment` was seen to fail without the fix, which has no known cost.

The tester's program allows 150 ms for one copy to get its extra entry, which was too short twice on a busy machine. An independent checker's copy waits until the entry is there, and is otherwise the same.
At `67bf8071` no row was served for 80 s after the restart. At `31b2607a` the entry took 163 ms, and every row came back.
