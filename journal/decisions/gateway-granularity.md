# A table has the granularity that it reports

**The problem.** Every table told Bigtable's clients that its granularity was `MILLIS`, and then kept microseconds. HBase's API shows only milliseconds, so a put at the timestamp that it showed could land
beneath the version that it meant to replace. Four bugs came of that or of its patches: [G4](../bugs/put-at-a-shown-timestamp-vanished.md), [G7](../bugs/increment-stamped-below-an-earlier-change.md),
[G11](../bugs/put-beneath-a-clients-microseconds.md) and [G12](../bugs/retried-put-replaces-a-later-append.md). Newer clients also send microseconds from their own clocks, mark them with `timestamp_origin`, and expect the server to round them down.
We refused that field, so they could not put at all.

**The decision.** The granularity is recorded with the table, and never changes. The shard enforces it, so it holds for Refloat's own client too, and a gateway needs no copy of the schema that could be stale.

| | `MILLIS` | `MICROS` |
|---|---|---|
| the default of | a gateway | the command line and the Java client; every table of an earlier release |
| a client's timestamp that is no whole millisecond | refused | kept |
| the same from a client library's clock | rounded down | kept |
| a server's timestamp | rounded down, so writes to a cell within one millisecond leave one version | rises with each change |
| a gateway's put at a whole millisecond | blind | *in place*: it looks for a version in that millisecond first |

## What the tables of earlier releases are

Nothing recorded who had made them. Programs on them may rely on two things that the manual promised: any timestamp is taken, and a put at a whole millisecond replaces what a server stamped within it.

| option | what breaks |
|---|---|
| `MILLIS` | They hold microseconds, so the report is false again. Native puts, and the import of an export, are refused |
| `MICROS`, and delete the put in place | G4 returns on them and on every native table: it lost 50 of 50 puts. Google's Java client 2.75.1 stamps whole milliseconds, so its plain put just after an increment would vanish too |
| A third kind, for old tables only | Nothing on those. The same code must stay, and new native tables get G4 |
| **`MICROS`, and keep the put in place** | Nothing. They differ from Bigtable's `MICROS` in that one rule |

So we set out to delete `putInPlace`, and kept it. `MILLIS` tables do not pay for it.
"Nothing" was wrong: [it destroyed versions of callers that see microseconds](../bugs/put-moved-to-a-later-timestamp.md), whose puts are now exact.

## Rejected

- **A millisecond of its own for each change.** A shard with over 1,000 changes a second would run into the future. For the same reason an increment above a future timestamp takes that timestamp, as in Bigtable.
- **Keeping HBase's API off `MICROS` tables.** That is safe, but stops every such program at the upgrade.

`MillisecondTableTest` and `MicrosecondTableTest` have the rules. No client that sends `timestamp_origin` could be obtained, so they build that field by hand, from the API's reference.

## What each method takes

The field `timestamp_origin`, which later clients send with a put, is understood, and any other new field is refused. A gateway that is told to stop first gives its calls 3 s to end.

| method | |
|---|---|
| `ReadRows` | Any keys and ranges, forward or `reversed`, `rows_limit`, and every row filter, with `sink` and labels. Regular expressions are RE2's, over bytes, with `\C`, and with up to some 4,000 alternatives. Each row is read at one instant, and a scan is no snapshot. One that finds no rows reports how far it has come. A filter that names a family which the table lacks, exactly and not by a pattern, is `NOT_FOUND` |
| `MutateRow`, `MutateRows` | `SetCell`, `DeleteFromColumn` with or without a range of time, `DeleteFromFamily`, `DeleteFromRow`. A batch's entries for one row take effect in their order. If one fails and is not itself at fault, the rest of its row's are not sent. Those that are not begun when the deadline nears get `UNAVAILABLE` |
| `CheckAndMutateRow` | Atomic, with any filter. A missing family is `NOT_FOUND`, as in a read |
| `ReadModifyWriteRow` | Increments and appends, atomic together |
| `SampleRowKeys` | The end of each shard, with the bytes before it as the servers last reported them |
| `PingAndWarm` | Only answers |
| `CreateTable`, `GetTable`, `ListTables`, `DeleteTable` | With initial splits, either granularity, pages, and the views `NAME_ONLY`, `SCHEMA_VIEW` and `FULL` |
| `DropRowRange` | A prefix or all rows, [without reading them](../../docs/using/snapshots.md#deleting-many-rows). Like `DeleteTable`, an operator can [undo it](../../docs/using/snapshots.md#undo) for a day |
| `ModifyColumnFamilies` | All modifications or none. A rule for garbage is `max_num_versions`, `max_age`, or any nesting that means the same as a union of those two, which is how it is shown afterwards |
| `CreateBackup`, `GetBackup`, `ListBackups`, `UpdateBackup`, `DeleteBackup`, `RestoreTable` | A backup is the [snapshot](../../docs/using/snapshots.md) of the same name, whatever cluster is named. As in Bigtable it lies inside the cluster; for a copy outside, use [`refloat backup`](../../docs/operating/backups.md). Any `expire_time` in the future is taken. A backup that takes over 5 s is answered as unfinished, and clients poll it with `GetOperation`. A restore is done when it is answered. Lists have the newest first. A restored table has every cell of the backup, and no rules for garbage. No `filter`, `order_by` or hot backups |

**Everything else is answered with `UNIMPLEMENTED` and its name**, and changes nothing. That goes for methods (`UpdateTable`, SQL, change streams, `CopyBackup`,
`SnapshotTable` and its kin, views, IAM, consistency tokens, instances), and for fields, also those of a later version of the API: request statistics, aggregates (`AddToCell`),
an app profile other than `default`, and a table's settings other than its families. Two combinations are refused in the same way:
- an intersection of an age and a number of versions, which is HBase's `MIN_VERSIONS`;
- dropping a family and creating it again in one request.

If another alteration creates or drops a family between the arrival of a `ModifyColumnFamilies` that names it and that request's turn, the request ends `ABORTED` and changes nothing.

Servers take [the filters that they have](../../docs/using/data.md#filters) from a chain: one pattern on keys, exact families, qualifiers by name, range or pattern, a range of time, limits on versions and on cells,
a range and a pattern of values, and the stripping of values. Up to 32 ranges of rows share a scan. The gateway applies the whole filter to what they return.
Offsets, samples, conditions, sinks, patterns on families, most interleaves and patterns past the servers' limits run only there, so put them last in a chain.

A token's `start_time` may be at most a minute ahead of the gateway's clock. Writes whose times lie ahead wait once they take half of a shard's room for tokens.

A predicate that servers cannot decide alone, and an append whose result has over 256 KB, [read the row and then write it](gateway-atomic-rows.md) if those cells are unchanged. If others change just those cells
without pause, the gateway keeps trying until the caller's deadline, or ends with `ABORTED` after a thousand tries. Increments, smaller appends, and predicates that servers decide, do not suffer from that.
