# A put through HBase's API lands beneath a version that a client stamped in microseconds

Id: G11. Status: fixed.

Found by: the developer, by reading, while fixing [G4](put-at-a-shown-timestamp-vanished.md).

## How it showed

One program writes a cell with a timestamp of its own that is no whole millisecond. Another reads it through HBase's API, which shows only milliseconds, and puts at the timestamp that it was shown.
The put is acknowledged, but the old value stays the newest.

## The wrong guess

We held that it had no fix. Take a version at 1500 and a `SetCell` at 1000. From HBase's API that means "replace it", and from a program that counts in microseconds "add an older version", and we took the requests to be the same.
But Bigtable never has the version at 1500 in a table that says `MILLIS`, and the requests do differ: the library names itself in its user agent.

## The fix

A table that is made through a gateway [takes only whole milliseconds](../decisions/gateway-granularity.md). On a table with microseconds, a put from `bigtable-hbase` replaces the newest version in its millisecond, whoever stamped it (`RowChange.putInPlaceOfAny`).
Any other caller can see the 1500, and gets both versions. A proxy that replaces the user agent makes HBase's API such a caller.

**Tests.** `MillisecondTableTest.itReportsMillisecondsAndTakesNothingFinerFromAnyClient` and `ForeignClientsTest.aPutAtTheMillisecondThatTheHBaseApiShowsReplacesWhatAClientStampedFiner`.
