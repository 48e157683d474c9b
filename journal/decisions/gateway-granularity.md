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
