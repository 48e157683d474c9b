# Later backups, and S3's rates

## The problem

A later backup [read every byte that it shared](../bugs/complete-backup-could-not-be-restored.md), so that no rotten file would be listed as complete. For the user that is 90 TB a day.
At their usual rate 600 servers send 9,600 parts a second, where S3 promises a prefix 3,500 writes. A prune sent one deletion at a time, `verify` read one file at a time, and a read that was abandoned downloaded the rest of its object.

## Proving a shared file

| option | verdict |
|---|---|
| Its size in a listing | That was the first design, and shared a file with a wrong bit |
| The ETag in a listing, by the coordinator | 1,900 requests for everything. But a listing shows neither a date of expiry nor whether the object can be read |
| The ETag from a HEAD | It also answers for an archived object, and for one whose key of encryption is disabled |
| S3's own CRC32C of an object | Other servers seldom keep it |
| **The ETag from a GET of one byte** | Chosen. It must equal the one that the upload returned, which the manifest keeps. Anything else falls back to reading the file, which also gives an older backup's files their digests |
| A folder's times of change | No checksum: they stay the same as a disk rots. So a folder's files are still read, and **the target of a tenth is met only in S3** |

What this gives up: a server that lets a file rot and keeps its ETag is now found out only by `verify`, and the next backup no longer mends the file unasked.

Times of the repository and one server's copier, from memory to SeaweedFS on loopback, on four cores. They are in ms, three runs in turn after one to warm up. The old way is the same code with the digests left out, or with one worker.

| | before | after |
|---|---|---|
| First backup, 12 files of 32 MiB | | 2,406; 2,323; 2,027 |
| Second, unchanged | 401; 401; 302 | 119; 86; 76 |
| `verify` of 400 small files | 2,278; 1,327; 1,244 | 377; 302; 271 |
| `prune` of 400 files | not timed: 400 requests | 315; 261; 247, with 2 |

The second backup takes 4 to 5% of the first one's time. I had expected the old way to be far slower than a sixth, but that server reads from its cache. The pace was lifted: at the usual rate the old way took as long as the first backup.
No whole cluster was timed, and nothing against Amazon's S3. Every backup still flushes each shard first.

## Rates

| option | verdict |
|---|---|
| Larger parts | A server holds a part of each of eight files in its heap |
| The SDK's adaptive retries | They learn for each client, and each batch has a new one |
| **The coordinator gives out batches at the place's pace** | Chosen. It knows all servers and all transfers to a place. `RequestPace` reckons 3,000 writes or 5,000 reads a second. The SDK also tries six times |

By that reckoning the user's first backup takes about 85 minutes, and an unchanged one six and a half.

## What is left

A backup's own manifest is one object, and its list of files is in the coordinator's heap several times over. So backups keep the limit that snapshots had, of one shard or file for each 2 KB of heap, and the user's table needs more than 4 GB. It should be in pages, as a snapshot is.
Recording a restored backup's parts still goes through all the earlier ones for each megabyte.
