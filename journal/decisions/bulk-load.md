# Bulk loads

**The problem.** `import` sends every cell through the log, a memtable and a flush, and a failure leaves part of it in. [docs/using/bulk-load.md](../../docs/using/bulk-load.md) describes the result.

## Who writes the files

HBase's clients write files straight to HDFS, and the cluster takes them on trust. Ours cannot reach storage without a node's certificate, and the client library is for Java 17 while the format's code is not.
So the client sorts, and servers write. They check every cell, so there is no foreign file that could be damaged. The client's own temporary files have a checksum for each block.

It must be the shard's owner that begins a file. Only it knows a timestamp above all that were picked for those rows. The file's footer has that timestamp, and the next owner takes the highest of all footers.

## Where a load lies among the edits

| option | |
|---|---|
| Write an epoch into the cells at the start | A compaction during the load drops tombstones and folds sequences, so whether a delete hid the load would depend on when it ran |
| Reserve an epoch far ahead, and skip to it at the commit | No new format. But a short load that commits takes the counter past the epoch of a long one, which could then never commit |
| Put the epoch in the file's reference, at the commit | Chosen. `LoadedCursor` gives it to each cell until a compaction rewrites them. Snapshots, backups and salvage carry it |

Compactions take unflushed edits to be later than all files, so the shards are flushed and closed first. If a server dies just then, the others open again and the operation starts over, where a range delete would roll back.

## Two operations

A single one would hold the table's lock for hours, since the engine takes locks only at the start. A parent with a child could be cancelled after its child had attached the files.
So `StageFiles` has no lock and owns the files, and `AttachFiles` is the load. Its request names the files, because a file whose reply was lost is written again with a later timestamp, and both must not count.

## Speed: the target of ten times is missed

Whole commands, one run each, with no start-up cache. The client and ten or sixteen nodes shared three cores of a machine whose load was about 100. The same run varied twofold with that load.

| input, unsorted | `import` | `--bulk` | ratio | the cluster's processor time |
|---|---|---|---|---|
| 3 million rows of 200 bytes | 89 s | 29 s, and 42 s with cold servers | 3.0 | 197 s and 54 s |
| 8 million points of 20,000 uneven series | 106 s | 28 s | 3.8 | 232 s and 42 s |
| 1 million rows | 31 s | 13 s, and 18 s cold | 2.4 | 60 s and 20 s |
| 2.5 million points | 30 s | 11 s | 2.7 | 54 s and 13 s |

The last two scanned back the same both ways. They came after three changes whose gains were lost in the noise: lines are not copied before they are decoded, fields without a backslash are not unescaped, and files have a flush's layout.
With a compaction's, Zstandard had a quarter of a server's samples.

Copying and syncing 400 MB took 0.6 to 1.1 s there, so three copies of the first input need 3 to 5 s. We are at 29. The idle cluster alone took a quarter of the cores.
For the points, the client spent 7 s parsing, about 6 s sorting, 4 s merging and 8 s in the JIT. Servers spent as long again, under the C1 compiler of a local cluster.
Next would be parsing on several threads, which an idle machine would gain from, and sending while the input is still read.

At `f741b456`, 2 million rows took 15.5 and 14.6 s on three cores, against 38.2 s for `import`, and scanned back the same. The client used 16 s of processor time, servers 12 and file nodes 7.
Ten times would allow 11 s for all of them. No method had over 6% of the client's samples, so no local tuning comes near that, and we made none.

Many small files are slow: 1,000 took 21 s, and attaching them 0.9 s. Each costs two calls to the coordinator, one to witnesses and a commit, eight at a time.
Attaching 24 shards took 0.09 s. All shards between the first row and the last pause, with files or without, and a load of 500 rows over 16,000 shards took 47 s in all. Passing over those without files is still to do.

## How it is checked

- `BulkLoadTest` compares loads with the same puts, through deletes, snapshots, restarts and compactions.
- `SnapshotCrashTest` crashes `AttachFiles` at every record, with a cancel or a death after each. `TransferCrashTest` kills the coordinator around each entry of a whole load, with real servers.
- `FileTrial` runs in `drill simulation --only files` and `drill chaos --extras files`. Nine seeds of the simulation passed.
- The planted bugs `loaded-cells-have-no-epoch` and `sweep-ignores-loads` were caught by seeds 1 and 4. A loaded file's range hardly ever covers a whole shard, so no drill would see it erase a dedup table. `LoadedFilesTest` does.

One run of `drill chaos --minutes 2 --zones --extras files`, seed 2008644769, **failed as undecided**. Its 21 nodes had three cores, where creating a table took 34 s. Loads were attached and no promise was broken, but no trial came to its end. It needs a run with more cores.

## Corner cases

| phase | where | the table |
|---|---|---|
| Sorting | The client, in temporary files. They take the input's size and 20 bytes a cell, or up to twice that past 4 GB. `REFLOAT_JAVA_OPTS=-Djava.io.tmpdir=FOLDER` moves them | serves |
| Writing files | Each shard's server, which checks every cell. A file whose server fails is written again | serves, and every operation goes on |
| Attaching | The operation `attach_files`. It takes its turn with the table's other operations | The shards from the first row to the last are flushed, and then pause as for a [range delete](../../docs/using/snapshots.md#deleting-many-rows) |

A shard that still has files of an earlier load first does the compactions that those have made due, since the pause would cancel them. It begins none after 30 s of that.

Versions are ordered by timestamp, as always. A cell without one is stamped when the load's first file for its shard is begun: above every put that was acknowledged before the load began, and below every put made after it has ended. Its age counts from then. Of two such cells in one column, only the later is kept. If they are in different files, the order of the files in `commit` decides. 
No put and no other load gets the same timestamp, so neither replaces the other's version. If wrong clocks have left a shard's timestamps over 10 s ahead, it takes such cells from one load at a time, and a second load fails and says so.

All loads together may take an eighth of a coordinator's heap, at 512 bytes for each file and the bytes of its first and last key.
