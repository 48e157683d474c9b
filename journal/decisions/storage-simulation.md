# The file service in virtual time

The simulation ran coordinators, servers and clients on a storage that lived in memory. The file service has most of the system's timers, and
was tested only with real processes, so no failure of it could be repeated. Now `./refloat drill simulation --file-service` runs it from a seed.

## What is real, and what is modelled

The client, the file nodes, and the catalog's state, service, liveness and repair are the product's own code. So is the workload with its checks, which
is that of [`drill storage`](storage-drill.md) with its clock taken from an `Environment`. Three things are models.

**Streams.** Appends and reads use gRPC's flow control, so `Network` now offers gRPC's own `ClientCall`, and the simulation implements both of its ends.
We thought of inventing a smaller interface for streams, but then the real append path would have had to change in order to be tested. A simulated stream behaves as TCP does:
a loss holds up what follows for 200 ms, and twenty seconds of losses break it.

**Disks.** A node's files are real files in a scratch folder, which are never synced, and stand for the page cache. `SimulatedDisk` remembers the old contents of each page
that has been written since the last sync, and which names are new. A loss of power puts back any of those pages, and may cut the file and lose the name. A file system in memory would have
needed the same book-keeping and one more library. Renaming, truncating and deleting count as durable at once, which is kinder than a real disk.

**Ratis** has threads and clocks that no seed controls. `ConsensusModel` keeps the one committed log, and elects a new leader when the last has been without a majority for some
hundreds of milliseconds. The deposed one goes on believing for a while, and a change whose caller was refused may still be committed. So elections, and members with old disks,
are *not* simulated. They have `CatalogGroupTest`, `OldDiskTest` and the real drills.

Thread pools, rate limiters and timed waits from the JDK and Guava were replaced by ones that use the `Environment`. The lint against direct clocks, threads and randomness now covers all of the
file service but the packages around Ratis.

## What a seed does

It draws a shape, a disk's speed and the `Timeouts`. Then come six rounds of up to three overlapping faults: kills, losses of power, pauses and isolation of a node, the catalog's leader
or a rack; cuts in one direction; lossy weather; paused clients; disks that are slow, stalled, failing, empty or old. In two more rounds [a node retires and returns](storage-disk-balance.md). Repair must then finish by itself. Last, everything loses power, and all that was
acknowledged is read again. Disks that are full or corrupt are not drawn yet.

Virtual time also lets a seed judge waits, which the real drill only reports. Under a single fault that the service is meant to ride out, no append may take over 1 s and no fence over 3 s.
A log whose copies have all restarted is [not charged for a keeper's silence](../bugs/a-lost-question-to-a-keeper.md#the-limit-of-3-s), up to a call's time.
Every fault lasts at least 1.5 s, so an append cannot pass by waiting it out. A seed takes about two seconds.

## Can it fail?

`./dev plant NAME drill simulation --file-service --seed 0 --seeds 20`:

| planted bug | first seed | what showed it |
|---|---|---|
| `ack-before-sync` | 0 | a committed file was damaged on all three nodes after a loss of power |
| `seal-leaves-the-token` | 0 | an entry was sent after the fence, and acknowledged |
| `old-file-disk-trusted` | 2 | 142 entries were acknowledged, but the log ends at 48 |

The third was **missed** by twenty seeds at first. Writers were awake when the old disk came back, and sealed their own segments, which asks no disk anything. Half of the clients are now paused meanwhile.

## What it found

- **A lost call stopped a repair for an hour.** The call that tells a node to fetch a copy had that timeout, since only the node's death was expected to end it. Some 20 of the first 300 seeds never finished
  repairing. The timeout is now in proportion to the size.
- **A spare that was not needed held up those that were.** A log's spares are made by one thread. When a *refuge* had to lie on two particular nodes and one was silent, that thread waited
  for its call to time out, and the writer had nowhere to go. This showed in one seed of 490. A refuge is now given up under [the rule for stragglers](storage-peer-health.md).
- **Two more seeds of 600 kept a writer waiting for just over a second**, each after two faults in quick succession. In one a new segment waited out the timeout of a lost call, having nobody else to ask; it now asks
  again. In the other a rack was lost while a disk elsewhere was still shunned for a failure that was over. A log that cannot get two copies otherwise now tries such a disk.
- **One map was ordered by identity hashes**, as we believe: a seed failed differently on its second run, and no seed has since that map was replaced.

Three kinds of failure were the simulation's own fault. It rolled back the disks of a whole rack, and with three racks a refuge can have two copies in one, which is more than the
fault model allows; it now spoils one disk at a time. It blamed a fence, in one seed of 600, that waited for a rack which held two copies of a segment while the third was on a disk that had just gone back in time.
Waiting is the only safe answer there, so fences are not timed under a fault that begins before repair has dealt with the last restart. And it judged waits from 5 s after a total outage, though a call that the outage had lost was only made again after 10 s. It now allows for that one timeout,
which has become 6 s.

[An independent review](../runs/review-of-changed-checks.md) put that allowance back to at most 5 s. It also found that the first of the three was not only the simulation's fault: a segment could lie wholly in one rack. A whole rack's disks are emptied again.
