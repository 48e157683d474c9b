# `bigtable-hbase` 2.2.0 turns some scans into others before it sends them

Id: G10. Status: fixed.

Found by: a tester of the clients and connectors, as a lead. The developer confirmed it with real processes.

## How it showed

These scans through HBase's API return wrong rows, with no error. The table has the rows a, b, c and d.

| scan | returns | what the library sends |
|---|---|---|
| reversed | a, b, c, d | a forward scan of everything |
| reversed, from c | c, d | a forward scan from c |
| from b up to b, which is empty | a, b, c, d | no range, which means every row |
| from a up to b, with a `PrefixFilter` for c | c | the filter, and no range |
| with the range of time from 0 up to 0 | a, b, c, d | a range with no end |

## The wrong guess

We held that the gateway gets the same request as for a valid scan. Reading the library's `ScanAdapter` showed otherwise. It sends a scan of the whole table as *one range with no bounds*, and only an empty scan as no range.
It leaves out a scan's range of time if that is all time. And it names its version in its user agent.

## The fix

`HBaseScans` refuses, from that library only:

| request | why it is refused and not answered |
|---|---|
| no key and no range | HBase would return nothing. But the library's own kinds of scan, which carry a ready request, can mean every row by it |
| a range of time from 0 to 0 | For one family's range, the library sends all time in the same way |
| any range of rows, before version 2.10 | It may have been reversed. Gets and writes still work |

A program on an old version that reverses no scan says so in its user agent. We chose that over a switch on the gateway, which would vouch for every program at once. A warning in the gateway's log would reach nobody who gets the wrong rows.
A proxy that replaces the user agent defeats all three checks. The user agent of versions 1.x is taken from their source, and none was run.

**Tests.** `ForeignClientsTest` makes these scans with `bigtable-hbase-2.x-hadoop` 2.15.6 and with 2.2.0.
