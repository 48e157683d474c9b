# Why the catalog has five members, even on four racks

The default `cluster up` had four racks and three members of the catalog. An independent review paused one member, killed a second
and started it again with its disk intact, and then killed a server. The server's shards stayed away until the paused member returned.
Two of three members were running, both with good disks, and still there was no leader. Most users would call that a bug.

## Why three members cannot do it

Call the paused member A, the restarted one B, and the third C. Consider two histories.

1. Nothing was committed lately. B restarts with its own disk.
2. A and B committed a change that has not reached C. B restarts with yesterday's copy of its disk.

In both, B's disk is whole and agrees with C's, and only A knows better. B and C see exactly the same, so any rule that lets them
go on in the first history loses an acknowledged change in the second. That change may be the fence of a log, and the fault model allows
one old disk. So the [existing rule](catalog-old-disks.md) is not too careful. A change must be stored in more places, or something outside the disk must
remember how far the disk got.

## What could prove that a disk is not old

We reasoned about these, and built only the last.

| proof | what is wrong with it |
|---|---|
| A marker, a counter or a note of a clean stop, on the disk | A copy of the disk has it too. |
| The files' inode numbers and change times | A snapshot of the block device restores them. It would catch only the way in which our own drills roll a disk back, which is worse than nothing. |
| A note in the machine's memory (`/dev/shm`) of what the member has promised | It survives `kill -9` and not a copy of the disk, so it would pass this very test. But it proves only what the member promised *on this machine*. We tell operators to start a lost member elsewhere, at its old address. If the first machine then returns without a reboot, its note vouches for a disk that is old. It is also of no use after a reboot. |
| File nodes or servers remember the highest position that they have seen | The change that matters is the newest, and its only witness may be a server that has just died. To be a proof, a position must be stored on a quorum of them *before* the change is acknowledged. That is a second consensus on the commit path, with the same question about *their* disks. |
| Acknowledge only what all three members have, unless one is known to be down | Then "known to be down" is the change that B can forget. |
| Two more members that vote and keep the log, but no state (witnesses) | Sound, and it is the next row with a second kind of member to build and test. It would save two heaps. |
| **Five members** | Two more small processes. The rule is unchanged. |

With five, a change is on three disks. If one member is silent and one may have gone back in time, one of the other three still has it, and those are
the three that the restarted member asks. They also are a majority by themselves, so the catalog does not even wait for the restart.

`cluster up` now starts five members whatever the number of racks, and `--catalog-members 3` gives the old shape. On three or four racks some rack holds
two. Losing that rack leaves three, which is a majority, as two of three was before. Drills that name a shape of their own keep the members that they had,
so the rule is still tested with three. `LocalClusterTest` has the review's case.

## What still waits

Two silent members *and* a restarted one are three faults, and then the argument above applies again: the restarted member waits, though a majority is
running. It now says so. `refloat status` has a list `waiting`, which names the members that it waits for and what to do if one is gone for good.
Any call to the catalog that fails for want of a leader gives the same words, and so does `refloat catalog status` on real machines.
