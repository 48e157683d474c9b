# Leaving a slow copy

## The problem

An append waits for every copy, so a silent rack stalls every writer with a copy there: three in four of them in a
cluster of four racks. The catalog's leader may be in that rack too. The stall must end without asking anyone, yet a
writer must not hop from segment to segment when all disks are busy.

## When to leave

A copy is left when it is behind the *quickest* copy by 100 ms plus the time that the quickest took. On healthy disks
that is about 100 ms; when every sync takes 300 ms it is 400. A fixed timeout, and one that doubles after each move, were
reasoned about and not built: the first thrashes under load, and the second is slowest when faults come in a row.

This has since become [one rule for every wait](storage-peer-health.md) on a file node.

## Where to go

Each log keeps a *successor*, placed as well as can be, and a few *refuges*, each of which avoids one rack, until every
rack in use is avoided by some refuge. That is at most five spares. The writer places them itself, from a cached list
of nodes, because it knows before the catalog does who is slow. `LogWriterFaultsTest` hangs a rack with the catalog down.

Three first ideas were wrong, and were caught on paper:

- *A refuge for every rack, always.* With two racks, the refuge from one lies wholly in the other. Lose that other, and
  the log has an open segment that nobody can prove empty, so its fence waits for the rack to return. Every segment now
  spans two racks if the cluster does; with two racks a refuge avoids one node, and a rack's loss needs the catalog.
- *Go back to the best-placed spare at once.* That spare has a copy on another node of the silent rack. A successor is
  now made anew after any trouble in its racks: making it is the test.
- *Start the next segment while the last still has appends in flight.* A fence could then keep the later entries and
  cut the earlier. A segment now always starts at the first unacknowledged entry, which costs one round trip in 16 MiB.

## What a follower may see

We first meant a follower to ask all copies and take the shortest, which needs nothing from the writer. That is wrong
here: a writer that leaves a segment seals it at what it had *acknowledged*, and may die before it sends the rest again.
So only the writer's word counts. It rides on the next batch, or is sent alone after about 50 ms. The price: the last
few entries of a writer that dies are seen only after the fence.

## Sealing without a witness

`SealChoice` is stricter than one bad disk requires: a missing or damaged copy counts as an answer only when no copy is
left to ask. It costs a wait while a third node is down, and lets some double faults end in a wait rather than a loss.

## First figures, on a machine far too busy to judge by

`./refloat drill storage --seed 35236292`, at a load average of 90 to 170 on 32 cores: no violation in 298,550 writes,
3,061 fences and 23 faults. The longest stall was 175 ms for a paused rack, but 1,239 ms for a paused node and 1,541 ms
for a wiped rack, and fence p99 was 967 ms. Those miss the targets of 500 and 100 ms, and we did not separate the
machine's share from ours. Before repair existed the same seed lost data, as bad disks added up.

On a quiet machine the same seed gave stalls of 119 ms for a paused node and 109 ms for a paused rack, and a fence p99 of
90 ms, so most of it was the machine's. One other seed of two still missed the fence's target
([benchmarks](../runs/earlier-benchmarks.md)).

## The rules in brief

Readers order segments by their entries' numbers, and drop duplicates. A follower of a live log, such as a standby coordinator, sees only what the writer says that it has acknowledged.

The limit on a copy's lag is about 100 ms. It is as low as 25 ms for a writer that has seldom moved, and up to 1 s while healthy copies vary widely too. Reads, seals and placement [judge slow nodes in the same way](storage-peer-health.md).
The writer of a file just drops a slow copy, and another node fetches the file at the end.

On three racks or zones, a spare that avoids one cannot be spread as widely as usual. Such a spare is registered as *unused*, and the writer has the catalog clear that mark before it sends anything there. A fence can then seal an unused spare as empty without asking any disk.
Any other spare names up to four more file nodes as its [*keepers*](../bugs/empty-spare-blocks-the-fence.md), which record whether it has been used. Before the writer sends anything there, it has that recorded by the catalog, or by all keepers but one.
The keepers that record it must be spread over racks as the copies of an acknowledged entry are. A fence can therefore seal the spare as empty if one copy is empty and every keeper says that it was never used.
