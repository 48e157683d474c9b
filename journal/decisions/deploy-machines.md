# A release, and many nodes on a real machine

The [first runs on separate machines](../runs/promise-separate-machines.md) used a copied folder of jars and a hand-written loop of `refloat run`,
with no start-up cache and heaps that grew as they were used. That would not do for 600 servers. How to use what replaced it is in
[docs/operating/deploying.md](../../docs/operating/deploying.md). Options that are not in bold were reasoned about and not built.

**Who starts the nodes.** Several nodes in one JVM would share pauses and deaths. A daemon would be one more thing to die, and a way to run
commands from afar. **`machine up` is the local cluster's launcher with another `Site`**: the same way of finding, starting and stopping processes,
with fixed ports and a host. It waits only for its own ports, so machines need no order. We started servers and file nodes 150 s before the catalog
was whole, and coordinators 70 s before; all joined within about 3 s of the coordinator's first reading its log. The price is that nothing restarts a dead node.

**Touching the heaps is most of a start.** Four servers with 2 GB and four file nodes with 512 MB, held to four cores of a busy machine
(load average 127 to 157), one run each in this order:
`taskset -c 24-27 refloat machine up --servers 4 --file-nodes 4 --server-heap 2g --file-node-heap 512m ...`.

| | until all listen, s | the nodes' CPU, s |
|---|---|---|
| **as shipped** | 12.2 | 43.7 |
| `--jvm-option=-XX:-AlwaysPreTouch` | 5.0 | 15.8 |
| `--jvm-option=-XX:AOTMode=off` | 13.1 | 46.5 |
| **as shipped**, again | 5.6 | 18.7 |

The two shipped runs differ by more than any option does, probably because the second got memory that the host had just backed. So this does not
say what the cache is worth. We keep the touch: untouched, that cost would come inside the collector's pauses, when a recovery first fills the heap.
It has since [moved into the background](cold-start.md#touching-the-heap).

**The start-up cache is recorded where the archive is unpacked.** It is 86 MB beside an archive of 41 MB, and fits one build of the JDK. It also
fits only one order of the class path, and `lib/*` has the file system's order, so **one jar names the others**. The JVM drops a cache that does not fit
without a word. So `machine up` says so, and `scripts/test-release.sh` runs a copy of a prepared folder with `-XX:AOTMode=on`, which makes that an error.

**`bench machine`** uses bare files and sockets, not our file service, so that it gives a floor. Its reads pass the page cache, though a
virtual machine's host may have one of its own. Its far end is a command of its own (`--serve`); two machines that measured each other at once would share the link.

## Corner cases

- `machine up` says so when the start-up cache does not fit. Nodes listen on every address of their machine, unless given `--listen`. They learn of a new coordinator within 10 s.
- A node whose `data` is a link into a disk is not started while that disk is not mounted. Members of the catalog that all start on bare mount points create a new cluster, which the true disks refuse.
- If a used disk is mounted over a running node's folder, the node takes that disk up, or exits so that its next start does.
- With zones, a rack is shown as `ZONE/RACK`, and `cluster up --zones 3` makes such a cluster. `status` warns if a lost zone would stop the catalog or the coordinators, more than double the servers' load, leave under three file nodes, or fill the other disks to over four fifths. A node without a zone does not make up for one that `file-node retire` would empty.

## Removing machines

A machine that is switched off still counts in the vote on the time for a day, so an operator who has removed half of the machines must wait that long before stopping the cluster. That is not needed after a move from two or more machines to as many others, if each of the old ones had servers, all were drained, and every new machine starts again.

If a new machine has a dead one's name and the old one boots again, its nodes refuse to start while the new ones answer. A local cluster starts only the catalog's members that it was made with.
