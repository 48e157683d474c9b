# What a dashboard's reads cost

**The aim** was twice HBase's speed on four questions. It is met for two.

The table has 4.3 million points in 16 shards: 10 metrics of 200 hosts for six hours, a row for each series and hour, and one point in a hundred missing. One client asks one question at a time, mostly about a few metrics, and checks a sum of every answer.
Each store had three servers, and shared three cores of a busy machine with its client. HBase 2.6.4 used `FAST_DIFF`. The stores ran one after another, **not alternately**, three times each (`eca08f7b` twice), so trust only factors of two or more.
The machine's load was 65 to 120, and one build's times varied twofold within minutes. The program was a throwaway, and is not in the tree.

| median, ms | HBase | `eca08f7b` | its gateway | now | gateway now |
|---|---|---|---|---|---|
| an hour of 200 series (71,000 points) | 46-64 | 81-87 | 102-120 | 39-88 | 63-101 |
| their last five minutes, by time | 36-44 | 24-25 | 25-35 | 8-17 | 16-28 |
| the same, by qualifier | 26-31 | none | 78-86 | 9-16 | 17-27 |
| six hours of one host, by a mask or a pattern of fixed width | 4-6 | none | 420-510 | 5-9 | 12-19 |
| the same, by a pattern that cannot seek | 48-58 | none | 434-455 | 12-17 | 16-24 |
| a full scan | 2,640-3,200 | 4,330-5,640 | 5,530-6,120 | 2,130-2,980 | 3,820-6,340 |

With [filters](../decisions/filters.md) in, the worst gap was the plain one: a microsecond for each cell returned, against HBase's 0.6.

| change | by itself |
|---|---|
| Filters in the servers | One host through a gateway: 420-510 ms to 9, or to 15 if the pattern cannot seek. Five minutes by qualifier: 78-86 to 15-16 |
| Pages packed, with no message for each cell | A full scan: 4.4-4.7 s to 2.4-3.1 |
| `RowReader` steps out of a column, and makes a key to seek to only if that is not enough | 169-203 ns a cell to 133-148, in the shard alone. No clear change for rows of one cell |
| A scanner's iterator asks for the next page after a full one | 2.4 and 3.1 s without, 2.4 with. **Not shown to gain**: three full cores leave nothing to overlap. It is kept because on two machines the server's and the client's shares can run side by side |
| `scan --tsv` escapes bytes into bytes | 9.9 s of processor to 7.5 for the table, with the JVM's start |
| A reversed scan keeps its block's decoded columns | 9.3 µs a row to 3.5-4.2 for rows of one point with rising keys; but forward scans, which it does not touch, went from 1.4 to 0.6-0.9 in the same runs. No change for random keys, whose blocks are by rows |

**The floor.** The shard takes about 140 ns for a cell, and the whole way 500 or more. Decoding the columns and copying 20 bytes should take some 20. The rest is objects: four for each cell in the server, and five in the client.
The next step is to write cells from the cursor straight into the packed page. A gateway adds a message for each cell, which Bigtable's protocol requires.

**A wrong turn.** One build seemed twice as slow as the one before. Twelve JVMs were running the optimising compiler on three cores. For the last two columns only servers and the gateway had it, while all of `eca08f7b`'s nodes and HBase's did.

## The older complaints, tried again

One run on a local cluster, with the quick compiler alone.

| | before | now |
|---|---|---|
| U3, ten columns of 1,500,000 | 5 to 8 s through a gateway | 4-5 ms, and 8-11 through a gateway by range, prefix or count, as in a row of 1,000. A row of 300 MB gives its key and its first cells |
| U5, the head of a queue after a million jobs | 2.9 s | 5 to 89 ms at any age, against 4 when new, if the head is read once in 10,000 jobs. Read once in 1,000, a second run had medians of 69 to 84 ms until it was stopped at 600,000. **Bounded, but not flat**: dead cells go only once reads have wasted as much as removing them costs |
| U6, 30 MB deleted, dropped, or past a lowered age | kept | Under 11 KB when next looked at, after 46 s; for the lowered age, after 124 s |
| V2, 30 MB that expire in idle shards | kept | Gone 2 to 3 minutes later |
| U10, 100 recent cells among 400,000 rows | 11 to 43% of a full scan | 0.2% |
| U11, a cell replaced 320,000 times | up to 39 ms | 1 to 2 ms throughout |
