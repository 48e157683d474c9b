# A gateway's scan for a rare column does not say how far it has come

Id: G23. Status: open.

Found by: a tester of the clients, with real processes and Google's Java client.

## What a user sees

If a filter names a family, a column or a range of time, and no row matches for longer than one attempt's deadline, every retry begins at the same row and the scan never ends. Nothing is lost or wrong.
Give the attempt a longer deadline, scan smaller ranges, or name the column by a pattern such as `rar[e]`, which the gateway applies itself.

## Why it is open

The store applies such a filter, and the client library returns only when it has a row, so the gateway has no key to send as `last_scanned_row_key`.
No fix was tried. The store names the first key that it has *not* looked at, and Bigtable's clients want the last that it has, so a mistake there would make them skip a row.

`LongCallsTest.andMeanwhileSaysHowFarItHasCome` is expected to fail.
