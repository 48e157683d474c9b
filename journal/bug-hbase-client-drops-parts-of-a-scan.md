# `bigtable-hbase` 2.2.0 turns some scans into others before it sends them

Id: G10. Status: open.

Found by: a tester of the clients and connectors, as a lead. The developer confirmed it with real processes.

## What a user sees

These scans through HBase's API return wrong rows, with no error. The table has the rows a, b, c and d.

| scan | returns | what the library sends |
|---|---|---|
| reversed | a, b, c, d | a forward scan of everything |
| reversed, from c | c, d | a forward scan from c |
| from b up to b, which is empty | a, b, c, d | no range, which means every row |
| from a up to b, with a `PrefixFilter` for c | c | the filter, and no range |
| with the range of time from 0 up to 0 | a, b, c, d | a range with no end |

Do not reverse a scan, and do not send one whose range is empty.

## Why it has no fix here

The fault is in the library. We printed the query that its `ScanAdapter` makes of each scan: it ignores `setReversed`, and leaves out a range that is empty. The gateway gets the same request as for a valid scan, so it has nothing to refuse.
A request that does say `reversed` is refused by name, and an empty range that is sent returns no row. We have tried no other version of the library.

`ForeignClientsTest.reversedAndEmptyScansThroughTheHBaseApiAreRightOrRefused` is expected to fail.
