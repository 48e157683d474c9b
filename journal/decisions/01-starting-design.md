# The choices that we started from

These come from [docs/internals/design.md](../../docs/internals/design.md). They were reasoned and reviewed before any code existed; the
alternatives were not built, unless another entry says so.

| choice | alternatives | why |
|---|---|---|
| Only shared storage has disks | Each shard a Raft group on local disks | Raft would have no blackout but an election. The brief asks for logs on shared storage, and 240,000 groups would triple memory and compaction |
| One fence: to own something is to be able to append to its log | Leases in ZooKeeper; a timeout and hope | A lease is only as good as the clocks. With a fence, detection may be quick and wrong without being unsafe |
| One truth: tables, owners, file lists and procedures change in the same records | A meta table beside a procedure store beside a directory tree, as in HBase | Three truths must be reconciled, and that is what HBase's repair tool is for |
| Only `apply(record)` changes the coordinator's state, on one thread | Procedures on a pool of workers, sharing state under locks | Live work, a standby and a restart become one path, and it can be crashed at every record in a test |
| Recovery takes only the dead server's lock, and each shard's small assignment machine alone opens and closes it | Recovery locks each shard | A stuck procedure would keep its orphans offline (hazard 24) |
| A log is acknowledged by all three copies, and leaves a slow one for a spare segment | Two of three, as BookKeeper does | One surviving witness is then enough to fence and to know the length. Two of three is the rival to measure if bystanders suffer |
| The right to append is a token in a file node's memory | A "fenced" flag on its disk | A restart or an old disk forgets a flag (hazard 17), but cannot bring back a token |
| A catalog on Apache Ratis, off the data path | Our own consensus; ZooKeeper | Not our idea, so not our code. It does need guarding against disks that go back in time |
| Reads under a short lease from the last append | Confirm every read with an append; no check at all | No check answers from a zombie's memory. Confirming costs a sync for each batch of reads, and remains as a lease of zero |
| Edits ordered by (epoch, counter) | By timestamp, as in HBase | There a delete hides a later put with an older timestamp, and a slow clock loses writes |
| Every change carries a client id and number | Only increments do | A late retry of a put would overwrite newer data |
| Split and merge refer to key ranges of the old files | Rewrite the data; half-file references that block the next split | No copying, and a child can be split again at once |
| Recovery by design A first: split the log to storage, then replay | B, straight to the heirs; C, split ahead of the fault | A is the brief's method and the baseline. B and C are to be measured against it |
| Our own shard engine | RocksDB | Its Java API cannot be given another file system |
