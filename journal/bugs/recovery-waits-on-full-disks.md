# On full disks, a recovery that had to write files waited for room

Id: K13. Status: fixed.

Found by: the independent hunt at `0c425d1a`, with real processes (`FullDisksStopRecovery`).

## How it showed

If a server died while the disks were full, and its unsplit log was larger than the memory that the other servers had left, some of its shards stayed offline until space was freed. Their heirs logged "there is no room for sorted/...".
With the shipped options a log is split ahead and stays short, so this needs `--split-ahead-kb=0`, or storage too slow to keep up.

## The cause

An heir replays a dead server's edits into memory, and wrote what did not fit to files before it served. Full disks refuse those files.

## The fix

While storage is full a replay writes no file. It takes all the memory that is free (`MemtableAccounting.promiseWithoutSpilling`), and leaves the other edits in the dead log (`WalBackedEdits`).
It sorts them 2 MB at a time, as if for a file, and keeps only that file's index and filter. A read that needs a block of such a file fetches that part of the log again, and builds the same file once more (`WalBackedFiles`).
To the rest of the shard these files are like inherited runs: their blocks are cached, and the first flush ends them. The log is kept until then, as it always was.

## The tests

`RecoveryTest.onFullDisksALogThatIsLargerThanTheHeirsMemoryIsRecovered` and `editsThatWereLeftInTheLogAreScannedAndAtLastFlushed` were both seen to fail without the fix.

With real processes, an heir with a heap of 256 MB took about 200 MB of unsplit log on full disks, while clients read values of 10 MB from it. Its ten shards served after 27 s, and every value that was read was right.
Once there was room, flushing and scanning the table took 69 s together. All nine nodes shared three cores of a very busy machine, and this was one run.

## What it cost

- **Those shards read slowly until they are flushed.** A block that is not cached costs a read of up to 16 MB of log, and a server builds one file at a time. In another such run, a scan of the table's 400 MB took 86 s.
  Reads can time out if there are many. Such a shard's flush is slower too.
- **With random keys, scans all but stop**, since each piece of a scan touches every such file. A tester's scan of one shard of 380 MB gave 4 MB in 72 s, and one of four shards of 50 MB gave nothing in 17 s. Gets took up to 2 s.
  440 MB in eight shards took 55.7 s to recover, and their flush had not ended after 200 s. Those runs were on a busy machine, and before [S17](flush-of-a-dead-log-ran-out-of-memory.md) was fixed, which does nothing for scans.
- An heir that is out of memory refuses deletes until it can flush. The indexes and the last few files may take a quarter more than the limit on memory tables, since no puts need memory then.
- A replay no longer writes into the disks' reserve while that still has room.
- If the dead log then loses all of its copies too, `lost list` names it only once the heir has been restarted.

## Failed attempts

The first fix only gave a replay more memory, up to a quarter over the limit. That moved the bound and did not remove it.
The first version of this one let replays take turns even when there was no memory to wait for. Each then read the whole log by itself, and the run above took 52 s.
Its flush then held half of the log on the heap, which was [a bug of its own](flush-of-a-dead-log-ran-out-of-memory.md).
