# Disabled and read-only tables, and attributes

**Problem.** HBase's programs disable a table before they drop, truncate or restore it, and keep their own notes in its descriptor. JanusGraph reads its settings back from there. A prototype kept both in a side table. That was not atomic with the operation, and other connections went on writing to a disabled table.

| option for "disabled" | |
|---|---|
| Close the shards, as HBase does | Not built. Every operation would meet a new state: a snapshot flushes open shards, a truncation reopens them, and the invariant "no shard is offline without a procedure" would need an exception, as would the metrics and `status`. The last round's bugs came from exceptions like these |
| A mark in the shard map, which clients obey | Not built. Maps lag, and older clients would ignore it |
| **A mark in the schema, which servers obey** | Chosen. `AlterTable` already hands a schema to every server, and its round counts only if no shard moved meanwhile. Snapshots, backups and undo already keep the schema. The price is that a disabled table keeps its memory |

**The mark alone was not enough.** A write that passed the check just before the schema arrived can sit in the log's queue for as long as storage is slow. It would be acknowledged after `disable` had completed, and a snapshot taken then could lack it. "Disable, snapshot, drop" would lose an acknowledged write. So the check is made under the shard's lock, and a server answers the round only once its shards' last edits are durable. `TableSettingsTest` shows this with an append of 800 ms.

My first version of that test used 300 ms, and still passed with the coordinator ignoring the server's answer: the server's own wait of 500 ms hid it. Only taking the cure out showed that.

**A retry keeps its first answer.** The check comes after the dedup table. So an increment whose reply was lost just before the table was disabled still learns its result.

**A refusal is confirmed like an answer.** A paused server that has been replaced may have missed `enable`. Its "disabled" would be a stale read, so it first asks storage whether it has been fenced. On the wire the refusal is `INVALID` with a further field, and not a new reason, because older clients take an unknown reason for "uncertain" and retry until their timeout.

**Attributes** are text, and not bytes, so that the command line can show them. They count towards the cluster's 16 MB for families, since the list of tables is one reply. Servers and shard maps get none: each open and each change of a map carries the schema, and 256 KB for each would have slowed a recovery.

**Keys that cut a shard.** `TableInputFormat` divides a region by halving its keys, which for time series puts nearly all bytes in one part. `Admin.cutKeys` reuses the samples by which a shard finds its midpoint, 16 for each part. With a tenth of the rows holding two thirds of the bytes, each of four parts was within a fifth of even. Any keys are correct for a reader, so a shard that is moving gets none, and the caller does not wait.
