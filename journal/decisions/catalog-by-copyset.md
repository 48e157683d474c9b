# The catalog accounts by copyset

## The problem

[Repair](catalog-repair.md) had no index by node. Each change of a node cost the leader a pass over all names, and a diagnosis of each segment in trouble, which it then kept in a queue. Each 64 inventories cost another pass, and every copy crossed the network.
A study with made-up entries measured that at `421a3865`, on eight busy cores. With 1.9 million files, finding a lost rack's 375,000 copies took 20 s, and an election kept the new leader at 1.4 cores for 45 s.
With 8 million files on 2,000 nodes, 1.0 of 1.6 million missing copies were known after 74 s, and a survey would have taken 7 of every 10 minutes.

## What was built

**An index by placement** (`PlacementIndex`). A placement is a segment's list of nodes. Writers keep to [copysets](storage-copysets.md), so millions of segments have some thousands of them.
We had refused an index by node for its three entries a file. This one has one, and the segments of a placement now share one list of names, which saves about as much.

**Missing copies are a sum over placements**, made when somebody asks, and only over those with a dead node. Only a segment with a suspect copy is still counted by itself (`UnderReplicatedSegments`).

**Repair is fed, not filled** (`AilingPlacements`). A placement whose dead node is still waited for is passed over whole. Of any other, six segments are in the queue at a time. The planner that judges a segment is unchanged, and so are the rules for deleting.

**Disks are compared by digests** (`CopyDigests`). The catalog keeps 512 sums for each node, and changes one in each node of a segment when that changes. A node lists only the slices whose sums differ.
Some always do, since open segments and unfinished files are on the disk and not in the sums. The leader looks up the copies of those slices, and adds up the ones that are listed and long enough. If that and the slices that were left out make the sum that it sent, nothing is missing.
Otherwise it takes the old, whole inventory of that node. So a race can cost a listing, and never hides or invents a missing copy. An older node ignores the digests and lists all, which the same sum checks, so this needs no cluster version.

## Options

| option | verdict |
|---|---|
| A digest for each copyset, as the study proposed | Not built. A node does not know which copyset a copy belongs to, and would have to keep that on its disk through every move. Slices of the ids need nothing stored |
| Digests computed from the index at each inventory | Not built. That is some 100 million cache misses for a survey of 8 million files, where sums that follow the changes cost three additions each |
| One limit on the whole queue | Not built. It would fill with segments for the slowest node, as the single queue once did |
| The limit of six for placements with one live copy too | Not built. A node could begin a less urgent copy while a last copy for it waited behind another node's. Those are all diagnosed at once |
| Counting from placements that the leader has been told of | Not built. A segment that had just moved would be in neither for a moment, and the status would say that nothing is missing |

## What it gave

Three real members and the fleet drill's file nodes, with no coordinators, on eight cores that builds were also using. Each figure is one run. "Before" is `6decae1f`.

| | 2 million files, 150 nodes: before | after | 8 million, 300 nodes: after |
|---|---|---|---|
| from a rack's freeze until 98% of its copies are missed | 20.9 s | 1.8 s | 1.8 s, for 1.6 million. That is the wait for the verdict |
| the leader's processor time for that | 53 s | 0.5 s | 1.2 s |
| the same for a second rack, during repair | 56.7 s | 1.8 s | 2.1 s |
| a new leader's survey of all disks | 36.6 s | 2.5 s | 12.3 s, mostly the nodes' own |
| its processor time | 55 s | 2.2 s | 7.5 s |
| the leader's processor time in 20 s of repair | 51 s | 8.6 s | 14 s, then 11 |
| a mark during repair: median, p99 | 4.4, 27 ms | 3.6, 12 ms | 4.2, 15 ms; 4.2, 13 |
| live heap | 610 MB | 544 MB | 2.09 GB |

The survey's gain is the digests', and the rest is the index's. The first two rows before include a survey that was still going on, as they would after any election.

**The first digests were slower than no digests**: 42 s, and 88 s of processor time. That run had deleted 40,000 files just before the election, so each node had 800 copies of garbage, and four fifths of its slices differed.
Sixteen threads then looked each copy up twice, and spun on the catalog's lock. They now take turns and look once. That case was not run again, and the figures above are without such garbage.

## The table of ids

Filling a catalog to 8 million files cost four elections. The table of ids was one hash map, which doubles under the catalog's lock, on all members at the same command. By itself its longest step took 760, 830 and 752 ms of processor time, which is more than a follower waits.
As 256 tables it took 17, 14 and 18 ms. The filling was not run again, so we do not know that this caused all four.

## Left

- A node still lists its folders and reads each copy's size for an inventory.
- Repair was run at 110 copies a second, which is what 280 such nodes can take. Its limit of 2,000 was not reached.
