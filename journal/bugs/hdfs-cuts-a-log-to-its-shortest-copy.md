# On HDFS, one bad disk silently shortened a log, and a power cut could leave one unreadable

Id: E1, K4, E3. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

## How it showed

- Every node was killed, and one disk of three came back old, or with a file cut short. Up to 200 of 300 acknowledged writes were gone, and `check` said that all was well.
- After a power cut, all three copies of a log ended in zeros that nobody had written. The log could never be fenced, its shards stayed offline, and `check` said the same.

## Cause

A log on HDFS is a chain of files, called segments, and a dead writer leaves the last one open. The fence had HDFS close it by *lease recovery*, and believed the result.
But once the DataNodes have restarted, lease recovery takes the shortest copy that it can reach, even if it reaches only one, and cuts the others down to it.
It does not look at the bytes either, so it keeps zeros, and Hadoop's reader then fails on their checksums and takes the good bytes before them with it.

## Fix

Refloat never asks for lease recovery any more, neither in a fence nor when a writer leaves a broken pipeline. `SegmentRecovery` does the work, and cuts off nothing that was acknowledged.

1. On each DataNode of the segment it takes the writer's place for a moment, which ends the writer's connection. A pipeline acknowledges only what all its nodes have,
   and a segment's writer is kept from ever rebuilding one (`FixedPipelines`), so one DataNode is enough.
2. A DataNode that has restarted has no writer, and shows none of an open block. So that copy is finalized *at its own length*, which makes it readable,
   with the calls that DataNodes make of each other in a lease recovery.
3. It reads each copy directly, and keeps every chunk of 512 bytes that matches its checksum. The log ends at the first batch that is not whole.
   If a later batch begins beyond that, the broken one was acknowledged, and the fence fails with an error.
4. It goes on only if it has read one sound copy whose DataNode has not restarted, or else two copies, or has an answer from every DataNode of the pipeline (`CopyQuorum`).
   The first two are the file service's rule. A restarted NameNode has forgotten the pipeline, so it is recorded in the segment's name.
5. It writes the whole batches to a new, closed file, which stands for the segment from then on.

Two fences may read different copies, and differ by a batch that was never acknowledged. So a log's directory has a third name: `open`, `fenced`, and now `sealed`.
Recovered files can be added only under `fenced`, and every fence takes its answer from what it finds under `sealed`.

`check` now names a log whose last fence failed, with the reason, on any storage.

## Tests

`HdfsRestartTest` restarts a real HDFS with copies that are old, cut, empty, missing, damaged or end in zeros, and runs three fences at once on each log.
Without the fix seven of its cases failed: the old and the cut copy (4 and 8 entries of 20), a single old copy in reach, zeros (twice) and bad chunks (twice).
`ObservabilityTest.aCheckNamesALogForAsLongAsItCannotBeFenced` is for `check`, and failed without its fix.
The hunt's reproductions `HdfsOneBadDisk old`, `HdfsOneBadDisk cut` and `HdfsPowerCut` hold. [The drills](power-loss-drill-cannot-start-on-hdfs.md) have their own page.

## What it cost

- **Format.** Segments' names and the directory's names changed. The store now records its format, 2, and each version refuses the other's store. There is no upgrade.
- A fence copies the last segment, which is usually under 8 MB, so it needs HDFS to take a new file. It no longer waits for a heartbeat or for a silent DataNode.
- Where the only copy in reach has restarted, a fence now waits for a second. If the others are lost for good, an operator must decide, and the error says how.
- It leans on calls inside Hadoop, which may change between its versions. A secured HDFS must allow them, and we have tried none.
- The NameNode [must not let leases expire](hdfs-closes-an-abandoned-log-by-itself.md), or those logs are refused.

## Two attempts that failed

At first we stopped the writer with `initReplicaRecovery`, as HDFS does. All tests passed, but `drill storage --storage hdfs --seed 1554769956` found busy logs that could not be fenced for two minutes.
If that call interrupts a DataNode in a sync, it finds the file longer than recorded and fails, and every later call on that copy hangs. We asked all three at once, and hit all three.
Disconnecting the writer first mends the length (`copiesThatAreLongerThanTheirRunningDataNodesThinkCanBeFenced` failed without it), but the drill failed again, most likely because Hadoop's client came back in time to be interrupted.
Now it cannot come back (`HdfsFaultTest.aSegmentTakesNoMoreBytesOnceOneOfItsDataNodesHasGone`), that call is left for copies that have no writer, and the seed passes.

## What we did not build

Three files with one copy each would need no private calls. But HDFS does not repair such files, and stays in safe mode after a restart if one is missing.
Keeping lease recovery for copies that have not restarted would leave a race: they may restart between our look and HDFS's.

## Attempts to break it

An independent reviewer read the fence beside Hadoop's source, and found no way for a fenced writer to be acknowledged or for rival fences to disagree. These were looked at.

- An acknowledgement in flight. A DataNode counts bytes as acknowledged before it says so, and taking the writer's place keeps all of those.
- A fence that dies after finalizing an old copy. The others stay as they were, and the next fence still needs its quorum.
- A DataNode that was dropped from the pipeline before the first byte, and would pass for a current copy. The NameNode calls that copy corrupt and does not offer it.
- Reads, which are now [confirmed by an append](suspended-server-reads-stale.md). That is a synced batch like any other, so it is as sound, but it takes 512 bytes. The marks under `time/` are empty sealed logs, and need only the NameNode.

Three things broke.

- Local clusters [did not really have the setting](hdfs-closes-an-abandoned-log-by-itself.md) on which this fix rests. They have now.
- `aWriterNeverRebuildsABrokenPipeline` passed with `FixedPipelines` switched off. `aSegmentTakesNoMoreBytesOnceOneOfItsDataNodesHasGone` fails then.
- By reading, `HdfsRestartTest` could fail by chance: after a sync of over 200 ms a writer moves to a new segment, which may be too short for the harm meant for it. It now uses only logs that stayed in one.

The drills that were rerun are on [their page](power-loss-drill-cannot-start-on-hdfs.md#attempts-to-break-it).
