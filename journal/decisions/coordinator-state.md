# The coordinator's state

**Problem.** Hold 240,000 shards with their files, load them in about a second, and never walk all of them to
answer a client, record a flush or recover a server.

## What we chose

- **A shard is an immutable record, replaced on each change.** An `ClusterImage` of the cluster is then one array of
  references, which the sweep and the invariant checker read on another thread.
- **Only shared files are counted.** A file with one reference takes no room outside its shard's list. A table of
  all files was the obvious design; we did not build it, because it is 1.2 million more entries to hash at every
  load and its only other user, the sweep, can work from an image.
- **Ids and epochs come from counters when a record is applied**, so assigning 400 shards is one list of ids.
- **A table keeps its shards in the order in which they last changed.** A client's delta is the tail of that list.
  A shard replaces whatever it overlaps, so there are no tombstones, and any coordinator can give a delta from any
  version. We considered a ring of recent changes on the active coordinator (not built): after a takeover every
  client would have needed the whole map, in the middle of the blackout.
- **Records are written by hand over protobuf's varints**, with a tag that is also the version. Generated messages
  would have needed the same code again to turn them into our records. Not measured against each other.

## Figures

`./dev mvn -pl coordinator -am test -Dtest=LargeClusterTest -Drefloat.servers=600`: the core alone, 600 servers,
240,000 shards of five files, and a rack of 40 with 2 GB of log each. One cold run, with the parallel collector, on
32 cores at a load average of 155, so the CPU column (the core's own thread, without the collector) says more.

| | CPU | wall |
|---|---|---|
| create the table and open its shards | 2.3 s | 7.4 s |
| record 1.2 million flushes | 1.6 s | 4.2 s |
| recover the rack | 1.8 s | 5.2 s |
| write the snapshot (58 MB) | 1.1 s | 2.4 s |
| load it | 0.8 s | 2.0 s |

The rack's 1.8 s is too much for a blackout of 2 s. In a profile, about 45% of it went on the million pieces of log
(64 tasks for each of 16,000 shards): building the open commands, and handing the pieces to their shards. That is a
cost of splitting to storage, and should fall with the number of pieces. Half of the load is rebuilding the index by key.
