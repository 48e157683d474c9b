# A gateway's scan for a rare column does not say how far it has come

Id: G23. Status: fixed.

Found by: a tester of the clients, with real processes and Google's Java client.

## How it showed

If a filter names a family, a column or a range of time, and no row matches for longer than one attempt's deadline, every retry begins at the same row and the scan never ends. Nothing is lost or wrong.

## The cause

The store applies such a filter, and the client library returned only when it had a row, so the gateway had no key to send as `last_scanned_row_key`.

## The fix

A scanner can return its empty pages too (`Scanner.withEmptyPages`). The store names the first key that it has *not* looked at, and Bigtable's clients want one that it has. So the gateway sends the key at which the empty page *began*.
That lags by one page, which a retry reads again. A new field in the reply would be exact, but gains only that page. Progress is also sent between the rounds of a request for many keys or small ranges, which had the same fault.

**Test.** `LongCallsTest.andMeanwhileSaysHowFarItHasCome`, which also checks that no key is claimed before it was looked at.
