# Model checking the fence

## The problem

A first model, made with the design, checked only the choice of length for one segment. It left out the chain of
segments, spares, the sealer's copying and deletion, which is where hazards 1, 15 and 17 live. Races of three or four
parties are too rare for a drill to be trusted to find them.

## Options

One model of everything was not attempted: a single segment with two sealers already has 2.9 million states, and
three of them multiply. So there are two, in `files/fileservice/src/test/spin`, and the second assumes what the first shows.

| model | holds | states | time |
|---|---|---|---|
| `segment.pml` | three copies, restarts, one bad disk, late creates, two sealers who copy, deletion | 2,910,534 | 17 s |
| `chain.pml` | three segments, spares in any order, resending, the writer's own seals, trimming, two fencers | 1,352,437 | 8 s |

`spin -run segment.pml` repeats a row; `SpinModelTest` runs both, and each of sixteen planted mistakes, which must end
in a violated assertion. Both use two entries. They check safety only: that a fence finishes is for the drill to show.

## What they showed

- The sealer must get what it chose onto two nodes before recording it, even though all that was *acknowledged* is
  on three. The chosen length may include an entry that only one disk has, and then that disk goes bad.
- A copy made again by a late `Create` on a wiped node looks exactly like a witness with nothing in it.
- Trimming must stop at the fence. It loses no data, but two fencers would be told of different logs, and a splitter
  could find its range gone.

## A wrong guess

We first planted "the token survives a restart" as a token that a restart leaves alone, and Spin searched 5.8 million
states without finding fault. It was right: a token that stays revoked is as safe on disk as in memory. The danger is
a restart that gives the right to append *back*, which is what an old disk would do to a flag. The planted mistake is
now that, and is found.

## The rules of sealing in brief

1. One witness is enough to seal, and so are two other copies. Until two witnesses have answered, the sealer waits for every node that is not known to be silent.
2. The longest copy gives the length. A torn end counts up to its last valid frame, and a missing or corrupt copy proves nothing. One that its disk refuses to read has not answered at all. After a minute of that it counts towards the list of losses, but never towards a seal.
3. The sealer gets those bytes onto two nodes, by extending a shorter copy if it can, and records the length in the catalog. If there are rival sealers, the first wins.

A node goes on with [work that outlasts its call](../bugs/slow-storage-was-taken-for-dead.md), and the next try joins that. Fences that begin together share their calls.

Two disks that have lost synced writes would look like a shorter log. So file nodes report in their heartbeats how much of each open segment is acknowledged, and the catalog records that within a quarter of a second. No append waits for this.
While the catalog is late, other file nodes and its members keep those lengths on their disks.
A seal with no witness, as after a power cut, asks all of them, and waits up to `--call-ms` for any that is silent.

No seal may be shorter than that record, so such a log gives an error until a whole copy returns. A copy that had no say in a seal is kept until it has been asked, and if it has more that was acknowledged, the loss is reported.
Every reply to a client also says how far its server's log is acknowledged. A client that learns of a fence below that reports the loss, and refuses its own requests.

No fence reaches a writer that is cut off together with its copies. So after 30 s without the catalog, a log takes appends and confirms reads only while the live file nodes that it cannot reach are too few to acknowledge a write for anybody else (`WriterLease`). Once that lease has lapsed, only the catalog renews it.

To give such a log up, `LeaseExpiry` marks it, raises a counter in the catalog, passes that to file nodes which could store a write together, and waits for two leases. A writer that hears of a higher counter gets no renewal until it has looked its logs up.
Only nodes that the writer is sure to know count: each open segment has the version of its writer's list of nodes, and each node the version since which it has been alive.
