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
