# Copysets

## The problem

Each file went to three nodes drawn at random from three racks. Tidewell's 1.5 million files then cover 4% of all the groups of three among 600 nodes. After a power cut some machines never come back. If that is 6 of them, they form
20 groups of three, and an independent review estimated a 56% chance that one of those held all copies of some file. A shard that lacks a file does not open.

The known cure (Cidon and others, 2013) is to use only a few fixed groups, called *copysets*. A loss then becomes rare but larger, and a dead node's data has fewer nodes to be copied to.

## The options, measured

`CopysetStudy` runs the real table, draw, repair and balancing in virtual time, over 600 nodes in 15 racks with 1.5 million files of 90 TB. The nodes are models, which take in 32 MiB/s; their sources and the network are not limited. The chance of loss is from 200,000 drawn power cuts.

    ./dev mvn -q -pl fileservice -am test-compile && ./refloat --version
    lib=$(ls -td target/builds/*/lib | head -1)
    ./dev java -Xmx4g -cp "files/fileservice/target/test-classes:$lib/*" io.refloat.fileservice.repair.CopysetStudy 10

| copysets for each node | none | **10** | 20 | 40 |
|---|---|---|---|---|
| groups of three in use | 1,461,957 | 2,000 | 4,000 | 8,000 |
| chance of loss if 1% never return | 56% | **0.10%** | 0.21% | 0.45% |
| size of such a loss | a file | 45 GB | 22 GB | 11 GB |
| repair of one node, after the wait | 49 s | 23 min | 13 min | 6 min |
| repair of a rack | 19 min | 25 min | 25 min | 21 min |
| groups in use after that | | 2,007 | 4,000 | 7,999 |
| and once the rack is back and filled | | 2,000 | 4,000 | 7,999 |
| emptiest and fullest disk then, over the mean | the rack stays empty | 0.95, 1.04 | 0.96, 1.04 | 0.96, 1.04 |
| busiest reader of the dead servers' logs, over the mean | 1.97 | 2.19 | 2.08 | 2.08 |
| busiest taker of new writes while the rack is dead | 1.11 | 1.23 | 1.24 | 1.21 |
| spares of 200,000 that found no copyset | | 0 | 0 | 0 |

We chose ten. A rack, which is the loss that Refloat is built for, is repaired in 25 minutes and not 19 whichever number we take, since each stand-in has a whole copyset or two to fetch. A single node's repair is where copysets cost most. But in those 23 minutes
one of only 20 other nodes would have to die to bring any file down to one copy, and then a particular third.

The blackout hardly depends on it. In the paper a writer's first copy is local, so a server's data lies on its few partners. Our servers have no disks, and each 16 MB of a log draws from *all* copysets, so a dead server's log is spread as widely as before. The last three rows show what
remains. The spares there avoid the dead rack, one more rack, and one node in twenty. A small cluster always has 512 copysets, with repeats: with ten for each of 12 nodes, only ten in all would avoid a given rack, and
some nodes would take twice their share of the writes during a recovery. The chance of loss depends only on the number of copysets, so for them it is still lower than Tidewell's.

## Why a table, and not a hash

Ceph computes its groups from the list of nodes. With ten for each node, drawn independently, a node would be in ten give or take three, and its disk as unevenly full. So the leader keeps a table, in the catalog's log, and changes as few *slots* as it can. It is about 20 KB at
600 nodes, and goes to the servers only when it changes. That is a minute after a death, and never during a recovery.

- A node that is gone or retiring is replaced in each of its slots by a *stand-in*, and repair copies that copyset's data there. So there are no more groups afterwards than before.
- The slot remembers its owner. Our first design forgot it. A rack that came back just after its minute would then have got other slots, and 18 TB would have been moved off it and 18 TB on.
- New nodes bring new copysets, and take slots from the most loaded, until all have shares in proportion to their disks. Copysets are dissolved only when the cluster has halved.

No promise rests on the table. A writer whose node is slow takes any other, as it always did, and [balancing](storage-disk-balance.md) later moves the segment into the nearest copyset.

## What went wrong

- A rack's repair first took 35 minutes. Two nodes sometimes share two copysets, and repair chose between those at random, so a few stand-ins got half as much again. It now prefers the segment's own.
- A few groups outside the table showed up just after each repair, and we blamed the planner. They were balancing moves half way, which had begun because a stand-in holds eleven copysets' data beside its neighbours' ten. Balancing now minds only disks that are far from the mean.
- One simulated seed of 180 kept a writer waiting for 1.13 s. Copysets had only changed the draws. A node had been back from isolation for a second, but its last heartbeat was lost, so the catalog still took it for dead when the
  disk of the only other rack stalled. A log that has nowhere else to go now tries such a node (`UnheardNodeTest`).
- Another seed, of some 550, waited 1.01 s, when a retirement took away a writer's segment six seconds after a power cut. The maker of its spare was still waiting for calls that the cut had lost. It repeats such calls, but the timeout of each repeat counted as news and began its wait again, so it never made a second. Our first guess, that nodes which had refused
  were never asked again, was not the cause, but was true too. Both are mended.
