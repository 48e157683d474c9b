# An independent test of plain use and the gateway

A tester who wrote none of the code tried the fixes up to "Record how horizons were checked". The cluster was of real processes, with five servers and a gateway, on three crowded cores.

## Found

| what was done | what happened | now |
|---|---|---|
| `import` into a `MILLIS` table, with `@1500` on the second of three lines. Any export of a `MICROS` table has such lines | It stored the first and third and failed, though "a bad line changes nothing" | Fixed: the check knows the granularity. Rounding down would merge versions in silence. `StoreCommandsTest` |
| `drill witness --cluster 5@...` at another cluster's addresses | It dropped the id, made three tables there and reported success | Fixed: a drill compares the id before it begins. `StoreCommandsTest` |
| `get(5, SECONDS)` on the client's future, in a callback | It timed out, and healthy nodes were logged as silent | Known issue U9. Overriding that `get` cured it in a test, but was taken out: `ArchitectureTest` allows the client no timed wait, and it would leave the next case |
| `allOf(30 reads).join()` in a callback | "No server answered" after 70.2 s | [Known issue U9](../bugs/blocking-call-in-a-callback.md) |
| A connection's first write, past its deadline, from a clock 10 s ahead | Applied | [Known issue K18](../bugs/abandoned-attempt-lands-after-its-retry.md#what-has-a-cure) |
| HBase's `setColumnFamilyTimeRange(f, 0, Long.MAX_VALUE)`; and, by reading, the printed address given to `Address.parseAll` | Both are now refused, with no upgrade step | Steps added |
| `status` with a wrong id | It says that no coordinator answers, and suggests TLS | Left. Other commands name the cause |
| A refused `table alter --token T`, repeated with `--yes` as advised | Refused, since the token is used up. The message says so | Left |

## What held

| mechanism | what was tried |
|---|---|
| Reverse scans | 339 in Java and 339 through the gateway, each compared with a map in memory. Keys had 1 to 4 bytes or 4 KB, with many of 00 and ff, and some rows 4.5 MB. Ranges, prefixes, sets, open ends, limits on rows and columns, families and pieces were drawn at random. Meanwhile 158 splits, merges, flushes and compactions completed, and two servers were killed. None differed |
| U1 | Reverse scans in Java and through the gateway, and a pinned handle, while their family and then their table was dropped and made again. Each failed. A scan of the other family ended whole |
| `table alter` | Fewer versions, a first age, 719h after 30d, and a drop all asked for `--yes`. An age of 0 did not, and 0 versions were refused |
| U7 | An export with a mark in a key, NUL, bytes that are not UTF-8, U+0085, U+2028 and a key of one space, given a mark and CRLF and imported. The copy's export was the same |
| U8, A8 | With `bigtable-hbase` 2.15.6, a misspelt family in a scan, in a get of a missing row and in a predicate was `NOT_FOUND`. The families `-x` and `.d` work |
| G10 | 17 scans and 3 gets, among them reversed, empty, with disjoint or several ranges, and with empty times. Each was right or refused |
| G11, G12, A4 | On both granularities: 40 puts just after an increment, an append to a future version, and a delete at the shown timestamp. Also a put at 1 ms over a client's 1500 |
| A2 | A put at 1500 with a hand-built `timestamp_origin`. A `MILLIS` table rounded the library's down and refused the user's, and a `MICROS` table kept both |
| A scan that finds nothing | Over 60,000 rows it reported its progress six times, in order, in each direction |
| K18 | A delete was given up at a paused gateway, the row written, and the gateway resumed. The row stayed, three times of three |
| A batch for one row | 20,000 puts through HBase's API ended whole, on both granularities |
| The programs that first showed U1, U4, U7, U8 and U9 | All five hold |

Not tried: Node's client, `bigtable-hbase` before 2.10, a paused server, and a machine's `cluster-id`. The old manuals were not followed step by step.

## The arguments that the rest is inherent

| id | verdict |
|---|---|
| K18 | [Refuted in part](../bugs/abandoned-attempt-lands-after-its-retry.md#what-has-a-cure). It stands for a caller that gives up before its deadline |
| G10 | Stands. The library sends a family's empty range of time and its whole range alike, and behind a proxy that replaces the user agent its requests are those of any client |
| G12 | Stands. Remembering which requests have arrived would not help, since another caller may have sent the same bytes. That Bigtable itself does this is from its reference only |
| K39 | Stands for plain addresses and a first start. The drills had a cure, above |
