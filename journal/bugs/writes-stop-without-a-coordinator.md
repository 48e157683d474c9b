# Writes stopped when there had been no coordinator for long

Id: S20. Status: fixed.

Found by: a tester of reads and writes, by reading. The developer then showed it by a test.

## What a user saw

While no coordinator was active, a shard refused writes after 256 MB, and a server after 4 GB, or sooner on a small heap. One very busy shard got there in seconds.

## The cause

A flush counted only once the coordinator had recorded its file. Until then the next owner would have had to replay those edits, so the log could not be trimmed, and the limits on what a recovery must replay were reached.
Those limits are what brings shards back within 60 s.

## The options

| option | why, or why not |
|---|---|
| Lift the limits | The log grows without bound, and so does the next recovery |
| Note each flush in the server's log, for the heir to find | The heir would decide which files a shard has, and could open none before it had read the whole tail. Splits, merges and the sweep would all have to allow for files that no record names |
| The same, read by the coordinator | It would read up to 4 GB for each dead server before it could assign a shard |
| A second log for each server | One more fence in every recovery, with more open segments whose loss could hold it up |
| List the epoch's folder of sorted files | A file does not say whether it was abandoned, or which files it replaced |
| **A small file that lists the unrecorded flushes** | Chosen. The coordinator's record stays the one truth, and heirs, the log and the records are unchanged. It costs each recovery one listing |

## The cure

When a report has waited for a heartbeat's time, and a shard or the log nears its limit, the server writes a *flush note*: the very reports that it is trying to send. Once that is durable the log may be trimmed.
A recovery fences the log, reads the newest note, records its reports, and only then hands the log on.

- A trim follows its note, and fails once the log is fenced. So a listing after the fence finds a note for all that was trimmed.
- A note that comes after the fence is harmless whether it is read or not, since a flush holds only edits that are durable in the log.
- Reports are numbered within their epoch, so one that was recorded already, by a call or by an earlier try at the recovery, is passed over.
- The sweep used to take a dead server's unrecorded files at once. It now leaves them until its log is handed on.
- A server deletes only its own notes, and only once all that they stood in for is recorded.
- A note that storage has lost is listed by `refloat lost` as its server's log. Giving it up falls back on the note before.

Each note repeats all that is unrecorded, so a recovery reads one file however long the outage was. A report has some 200 bytes, and a note is due for each 64 MB of a shard or each gigabyte of log.

**A wrong first design** built the note from the queue of reports. A coordinator that has just declared the server dead refuses them, which empties that queue. A note written between that and the fence would have hidden
the earlier one, and lost its flushes. So each shard keeps its reports until they are *recorded*, and notes are built from the same list of shards that trimming goes by.

## What is left

Only a coordinator deletes sorted files, so what compactions replace stays until one is back. A long enough outage fills the disks, and writes are then refused as on any full disk.
Nothing is split ahead meanwhile, so a recovery just afterwards replays up to the log's limit.

## The tests

`UpkeepTest.writesGoOnForAsLongAsThereIsNoCoordinator`, and `NoCoordinatorTest`, which crashes servers and the next coordinator around each call to storage that concerns a note.
It fails if a recovery passes over the notes, and if the sweep takes a dead server's files at once. `AbandonDamagedLogTest` has a note that has rotted in every copy.
The random simulation reaches notes too: the 68 runs of `SimulatedRunTest` read one 27 times.

Once, with real processes and limits of 4 MB for a shard and 6 MB for a log, 32 writers wrote 48 MB with no coordinator. No write waited over 0.7 s. All three servers were killed under that load, and in a second round
the whole cluster. Each of the six recoveries read a note, and all 24,122 acknowledged writes were there once. It has not been tried on HDFS, and the listing's cost to a recovery has not been timed.
