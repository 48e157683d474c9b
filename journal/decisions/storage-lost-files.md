# When a file is really gone

## The problem

[Copysets](storage-copysets.md) make a loss rare, but not impossible. A shard that lacked one file never opened again. Nothing said which shard or file it was, short of reading the servers' logs, and the only way on was to drop the whole table. A lost log was the same, for every table on its server.

## Knowing

The catalog knows that a segment is lost, and only the coordinator knows what it was for. So `SharedStorage` has one more call, `listLost`, and the coordinator joins its answer with an image of the state, off the core's thread. That is done only when somebody asks, and costs one call while nothing is lost.

"No sound copy on a live node" was the obvious test, and is wrong twice. It holds for a moment after any restart, while all three copies are being verified. And it holds while three nodes reboot. So a segment is *lost* only when each of its nodes has [given no sign of life](../bugs/catalog-gave-up-every-node.md) for the whole wait, or has itself said that [it has no good copy](../bugs/readable-data-called-lost.md).
It stays listed on them, and any one that returns with its disk ends the loss. An open segment is lost when no seal can succeed for the same reasons.

For a log, storage also says which entries. Most of a dead log lies before the tail that heirs read, and a loss there costs nothing. Had we gone by the name alone, a shard that was held up by a lost sorted file would have given up a tail that it could read.

## Going on

`refloat lost abandon` submits `AbandonLost`, which changes only the coordinator's record.

- **It takes paths, not a table.** A log's tail is shared by all the tables of its server, so cutting it for one would silently cut it for the others.
- **Storage is asked again at submission,** and whatever is not lost then is left out. A typing error or an old list cannot delete good data.
- **It locks no table or shard.** A split or move of a shard that cannot open waits for ever, with its locks. So this works as a recovery does: it changes no goal, and the shard's assignment opens it anew under a later epoch.
- **A log gets holes, and is not dropped.** Heirs get [every run and entry that is left](../bugs/some-losses-cost-more-than-was-lost.md). A log that cannot be fenced is [ended where its live copies end](../bugs/abandoning-threw-away-a-readable-log.md).
- **A file keeps its sound blocks.** The next owner [copies them into a new file](../bugs/damaged-file-is-given-up-whole.md).
- **The nodes have the last word.** [Each is asked, or waited for](../bugs/abandoning-deleted-files-that-could-be-read.md), at the moment when its bytes would be given up.
- **One check had to be waived.** An heir refuses a log that follows on flushed edits which are in no file, and that is just what giving up a shard's newest file brings about. The shard's record now has the last epoch for which this is no error. Later epochs are checked as before.

We thought of doing it in the file service, by putting an empty file in the lost one's place. But that would make storage return wrong bytes, leave no record of who decided, and not work on HDFS.

## What is still weak

- The coordinators' own log and snapshot are a few segments on copysets like any other. If those are lost, so is the map of all the files, and no command rebuilds it. It takes one of about ten particular copysets of 2,000.
- A shard that is open on lost runs cannot flush in order to close. It comes back only when its server has been evicted for that.

## The exact rules

The alert `RefloatDataLost` fires in these cases:

- Every node that held some file, or part of a log, has been silent for over a minute, or has said that it lost its copy.
- A dead server's log cannot be recovered, because only one copy of its last part answers, and that one may be on a disk that has gone back to an older state.
- Too few copies of a dead server's log can be read, and the others have had bad sectors for a minute.
- All copies of a log that answer are shorter than what was acknowledged. The error then says "those disks have lost writes".

A client or server also reports a loss if it saw more acknowledged than a recovered log has. Such a client gets errors that say "the cluster has lost", until you give that data up.
If its role could not have written that data, `lost list` shows the report as a claim, with the caller's name. A true claim cannot be told from a false one, so `refloat check` gives the verdict `in_doubt`, names the caller and exits with 3, until you give the claim up like any loss.
A new coordinator knows of a claim only if its caller still runs. The old one's log has it too.
A name `assignments/after-EPOCH` means that a server has closed a shard, and that the record of where it went is lost. That shard stays offline, since its next owner may have taken writes. Once you give the name up, the first server is evicted, and the shard comes back without those writes.
A name `assignments/discarded-EPOCH` means that a truncation or purge was undone after it had begun to delete. The table serves, with some of its old rows. Repeat the operation.

`refloat status` names the first tables and keys that may be affected, and `refloat lost list` names them all, up to 10,000 files at a time. Those shards fail some reads, or do not open. The others serve.

An order that is refused or rolled back gives nothing up. It acts only on what is lost at that moment. Before any byte is given up, every file node that should have it is asked, even one that counts as dead. A node that does not answer is passed over only if it had been silent for a whole minute when you gave the command.
If one returns while the command is at work, what has not been salvaged yet is taken from it. A node that goes away later is waited for, however long. If it is gone for good, repeat the command once it has been silent for a minute.

| kind in the list | what is given up |
|---|---|
| `sorted_file` | The writes in those of its blocks that no live disk has, deletes included. So older values and deleted rows may show again, and a row may lack some columns. A client's retry from before may be applied twice. The other blocks are copied into a new file as the shard opens, which needs room |
| `log` | The entries of a dead server's log that no live disk has. Later ones are kept, so a row may show a put without an earlier delete. These are at most the writes since the server's last checkpoint, which is usually some seconds. If one copy still answers, it is often nothing |
| `runs` | The same for a checkpoint, unless the dead server's log or its other checkpoints still have those writes |
| `log`, shown as "end of a log" | Nothing more. The log was recovered [from old disks](../../docs/using/fault-model.md#several-old-disks), its shards went on, and a client, or a copy that came back later, knows of acknowledged entries that they lack. The catalog's leader logs which node keeps such a copy, and the command lets it be deleted |

A sector that cannot be read is given up only once it has failed for a minute. A node in the state `dead-disk` is asked but not waited for, so if its disk can still be read, first copy its folder to a sound disk and start it there.
The operation waits for every live file node that has a copy. So stop one that never answers, and repeat the command a minute later.

If no copy of a log's last part answers, its server may live on behind a cut, together with those file nodes. The operation then takes a minute longer, after which that server has stopped serving.

For that it needs file nodes in two racks, and in two zones if there are three, that have been up since that part was begun. If it has none, or the part is older than cluster version 11, the command is refused. Mend the network, or switch the server off and say so:

No value is ever taken for cells, whatever it holds. So some sound blocks go too if the index that names them is lost: up to 1 MB beside each gap, the large values just before a gap, and a block whose values all look like the entries of an index.
The exception is a file of [format 1](../../docs/internals/formats.md) that has never been compacted, in which a value of over 512 KB can pass for cells if it holds a sorted file. If you have a recent backup, prefer it.

A name under `snapshots/` is the list of a snapshot's files for some thousand shards. While it is lost, that snapshot cannot be cloned or restored, no file of any deleted snapshot is freed, and no undo gives way to full disks.
Delete the snapshot, or give the manifest up. The snapshot then lacks all the rows that `lost list` names for it, and the files that only they needed are deleted.

If the lost names are under `procedures/`, they are the coordinators' log, its twin or a snapshot. `refloat check` lists them. There is nothing to do: about 10 s after storage has given up waiting for the copies, the active coordinator saves its state anew, and the names go.

From cluster version 11 a coordinator needs only one of the log and its twin, and one of the last two snapshots. They lie on different nodes, so the state outlives any three disks in a cluster of four file nodes or more. Repair and a lack of healthy nodes can put both on the same three, until the next snapshots. A takeover that meets a lost part is up to 30 s slower.

If both are lost, or the cluster is at version 10, **leave the active coordinator running** until it has saved its state. It also does so when it is stopped in an orderly way.
If no coordinator is active, none may be able to take over, and `refloat lost` does not work.
Their logs say "Waiting for shared storage" or "cannot yet fence and read the logs" while a copy may yet return. They stop with "the procedure log ... cannot be read" once none can.
