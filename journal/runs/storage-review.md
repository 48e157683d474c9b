# An independent review of the file service

Someone who wrote none of it read the node, the client, the catalog and repair against the storage contract, looking
for an order of events, within the fault model, that loses or strands data. The drills had found none of what follows.

## Found, and mended

The first three each have a test that failed before the fix.

**A fetch could shorten a copy.** A node checked that its copy was too short, downloaded the segment, and put the
download in its place. In between, a slow writer could take that copy past the fetched length, and a rival sealer
could hear so and list the node as one of two holders. One bad disk then lost the end of a sealed log. `segment.pml`
missed it because its copying is one step. A fetch now destroys the token first.
(`FileNodeTest.aCopyCannotGrowBehindAFetch...`: 232 bytes were left of the 348 that the rival was told of.)

**A failed sync was trusted later.** The append stream never tried again, but a fetch or a sealer's question read the
same bytes from the page cache, synced, and called them durable. Linux does not write such pages a second time. With
three nodes that is the usual path, since repair has nowhere else to put the third copy. A node now remembers the
failure, and writes the frames again before it vouches for them. Cutting the file back instead was reasoned about and
rejected: it could cut what a fetch had just vouched for. (`FileNodeTest.bytesWhoseSyncFailed...`)

**A power cut could make a log impossible to fence.** A bad frame with a good one after it counted as damage. But
sectors that are not yet synced may reach the disk in any order, and with such a hole in every copy the fence said
"every copy is missing or damaged" for ever. A bad frame with a blank sector now counts as a torn tail. The price is
that zeroed sectors on two disks at once can go unreported. The hole in the test is made by hand; we have not seen a
real file system leave one. (`FenceFaultsTest.aPowerCutThatLeavesAHole...`)

**Ratis never syncs the directory of its log** (3.3.0, from its source). POSIX lets a power cut take a new log file
whole, on every member at once. A follower now syncs the directory before it acknowledges, and the leader before it
applies, only when a file has been begun (`RaftLogDirectorySync`). The data directory's own name is synced too. No test loses a
name for real: `RaftLogDirectorySyncTest` checks only when the sync is made, and `strace` showed it on a lone leader.

**A folder did not know whose it was.** We had feared that another catalog would delete a node's copies. That was
mostly wrong: a catalog collects only ids of its own eras, which begin at a random one of 2^30. But a catalog that had
lost all its disks did serve, as an empty store. And the worse case was unforeseen: started under *another node's
name*, a folder's copies look surplus, and are deleted. A folder now records its node's name and its catalog's id. The
wrong name stops the start. The wrong catalog is logged as an error and never joined, by nodes and clients alike, and
they carry on once the right one answers. A damaged record is written anew, because one bad disk must need no human.
(`FolderIdentityTest`, `RepairTest.aCatalogThatLostAllItsDisks...`)

The repair throttle, the scrubber's repair, and the bounds on waiting calls, streams and unacknowledged appends had no
tests. They have now, and needed no fix.

Afterwards `./refloat drill storage --shape small --seed 808333363` passed twice, in 69 and 59 s, at load averages of
100 to 170 on 32 cores. A run before those, with the same seed, was cut off by a time limit after about 140 s and left
no logs, so we do not know whether the machine or a hang was to blame.

## Examined, and found sound

- A witness's answer against a sync in flight; tokens across restarts, deletion and late duplicates of `Create`.
- The writer's own seal against a rival's; overlapping segments; trimming against a fence.
- Followers: only the writer's word or a seal makes an entry visible, and no later seal is shorter than either.
- Deletion: eras, late twins of a refused commit, and the stamp against a fetch and against a change of leader.
- Reads of the catalog by a deposed leader; the census for one to five members; the order of syncs, renames and
  purges in snapshots and in adopting a copied log.

## What remains

- ([Since cured](../bugs/failed-sync-forgotten-at-a-restart.md).) A failed sync is remembered in memory. If the process restarts and the machine does not, those bytes are trusted,
  and that disk is the model's one bad disk.
- Ratis only logs a sync that fails as it closes a log file. That member, too, is then the one bad disk.
- An open segment with just two copies, one of them unreadable or gone for good and the other on a restarted node,
  cannot be sealed until the first node returns, if only with an empty disk.
- A client learns which catalog it has reached when it looks for the leader, not with each call. If another catalog
  replaces its own at the same address between two calls, its lookups can say "absent" for up to about 5 s. A client
  that starts afresh has nothing to compare with.
- Two running nodes with one name and different folders are not noticed.
- The catalog bounds how long a call waits (10 s), but not how many reads wait. A node's bound on unsent replies has no test.
