# A put through HBase's API lands beneath a version that a client stamped in microseconds

Id: G11. Status: open.

Found by: the developer, by reading, while fixing [G4](bug-put-at-a-shown-timestamp-vanished.md).

## What a user sees

One program writes a cell with a timestamp of its own that is no whole millisecond. Another reads it through HBase's API, which shows only milliseconds, and puts at the timestamp that it was shown.
The put is acknowledged, but the old value stays the newest. Choose whole milliseconds for cells that such programs overwrite, or let the server choose.

## Why it has no fix

Take a column with a version that a client stamped 1500, and a `SetCell` at 1000. From HBase's API that request means "replace it". From a program that counts in microseconds it means "add an older version",
and to replace the other would lose an acknowledged write. The requests are the same. We keep both versions, which is what the timestamps say.
The gateway could refuse timestamps that are not whole, as Bigtable does, but then no client could copy or overwrite a cell with the timestamp that a server gave it.

`MutationsTest.aPutAtTheMillisecondThatAClientStampedFinerReplacesIt` is expected to fail.
