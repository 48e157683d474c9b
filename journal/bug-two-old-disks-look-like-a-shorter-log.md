# Two old disks look like a shorter log

Id: K34. Status: open.

Found by: a review, by reading.

## What a user sees

If two of the three disks of a log's last segment go back in time or lose their end, and the third node is down or takes over 3 s to answer, a recovery can miss the last writes without an error. The coordinator catches this, unless they were in the
server's last quarter of a second or it has died too. Never restore more than one file node from a snapshot before `refloat repair status` lacks no copy.

## What was cured

The third node did not have to be down. Once two restarted nodes had answered, a fence waited for the third only twice as long as they had taken, and 25 ms more. A sound node that needed a quarter of a second for a sync was passed over, and its entry was lost.

When all that have answered have restarted, a fence now waits a whole call's time (`--call-ms`, 3 s) for a node whose heartbeats arrive. `BeyondTheModelTest.norWhileTheThirdNodeRunsOnASlowDisk` found five entries of six without that.
It costs up to those 3 s for a fence, and only after two of a segment's nodes have restarted while the third is slow. A longer wait would let one slow disk, or one cut link, keep shards offline after every power cut.

## Why the rest has no fix

Take a log on the nodes A, B and C, and two histories. Both end with a power cut, after which C's rack stays down.

1. Five entries were written. The disks of A and B are sound.
2. Six were written and acknowledged. The disks of A and B are then put back to their state in the first history.

The server and the coordinator have lost their memory, and every disk that can be reached holds the same bytes in both. So a fence does the same in both. If it waits for C, then the first history, which has only crashes, keeps shards offline
for as long as a rack is down, and the brief allows 60 s. If it goes on, the second loses an entry. The brief promises that a write survives crashes, and the second history needs two disks that break their word, so we keep the promise that it makes.

This holds for any design, not just ours. To refuse, a fence must see some difference between the histories. The sixth write can have left a lasting mark only on the disks that it waited for, and all of those are old or away.
A number that a disk must show at its start, kept by the catalog, is such a mark only if each write waits for it too: the disks are put back to the moment just before that write, when their numbers were right.

So to bear two old disks and a lost rack, each write must wait for three disks outside every one rack. That is four copies on four racks, or five on three, and it cannot be had on three file nodes at all.
Every write would wait for those further machines, and a third old disk would bring the same fault back. Waiting longer for C cures nothing either, since C's rack may stay down past any wait that the 60 s allow.

`BeyondTheModelTest.twoOldDisksDoNotPassForAShorterLog` is the second history, and is expected to fail. `UnusedSparesTest` has power cuts like the first.
