# Chaos: how the faults are injected

`./refloat drill chaos --minutes N` has to cut links, slow and fill disks, take back unsynced writes and move clocks,
with no switch in the product, and with several drills on one machine.

## One preloaded library

Every node starts with a small C library (`testing/drill/src/main/resources/io/refloat/drill/chaos/shim`), which the drill
compiles with gcc and steers through a mapped file. Kills and pauses are signals; wiping, rolling back and corrupting
a disk is the storage drill's code.

| fault | how | reasoned about, not built |
|---|---|---|
| links | a kernel filter on every TCP socket drops packets by sender, always or at random. A node's connections come from 127.1.x.y, which spells its port | nftables needs root and a network namespace for each drill. A proxy, or stalling in `write`, acknowledges bytes that never arrive, so there is no real retransmission or back-off |
| power | before each write, its old bytes and the file's size go into a record, and so does each finished sync. After the kill the drill undoes what no sync covered: all of it, or all but a torn or zeroed end | dm-log-writes and FUSE need root. Holding writes back until the sync would also hide them from reads, and lose them in a plain kill |
| slow, full disk | syncs and reads sleep; a write that grows a file gets ENOSPC | a small loop device needs root |
| clock | `clock_gettime` is shifted, and absolute deadlines are shifted back | libfaketime is one more thing to install |

`ShimTest` shows each of them biting a real JVM. If the library cannot be built, or the kernel refuses socket
filters, the result's `not_injected` names the kinds that were left out, and why.

The undo record runs through a whole storm, and through plain kills. So a node that is killed, restarts, reads
unsynced bytes from the page cache and vouches for them without a sync, loses them in a later power cut.

## Storms

A storm is 10 to 50 s of faults, about four at once at most, each 0.3 to 25 s long. Kinds come off a shuffled deck. Four faults
in five wait up to 2 s for a recovery, an operation or a takeover; `faults_during` says how many found one. Waiting
alone put only 1 fault of 55 into a recovery in one run, so now a server is killed to bring one about. The seed
fixes the draws, but not the timing, so a failure is studied from its logs: `drill.log` has every fault with its time.

Splitting ahead and loading take some milliseconds. So before one fault in three the drill also asks every server what
it is doing, again and again for up to 2 s, and kills or pauses the first that says so. One server of the four never splits
ahead, and a tail over 16 KB goes through splitters. `reached` counts all this, since a clean run says nothing about a path that it never took.
Before these changes chaos could reach no splitter, its logs being far under 16 MB. The signal follows the server's answer by a
moment, in which the work may have ended; in the simulation the fault falls on the very call.

Within a storm only one file node and its rack's catalog member may lose synced bytes. Between storms the cluster must
become whole and repair its copies by itself. That is the fault model's "one bad disk between repairs".

The history's rule, no shard unanswered for 60 s, could hardly fail here by itself: faults are shorter than that, and
an excused moment ends an outage. So each storm ends by *holding* the faults that leave enough to serve with until
every shard has answered, for at most 60 s. `Damage` says what is enough.

## What it does not do

- Names are durable at once: a missing sync of a *folder* goes unseen. Unsynced writes are lost from the end, never
  from the middle.
- Clients reach every running node. That is the harder case for stale reads, but a client's own link is never cut.
- A full disk still reports free space.
- Monotonic clocks all run at one rate.
