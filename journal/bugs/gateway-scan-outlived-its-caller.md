# A gateway's scan went on after its caller had left, and failed if a family was dropped

Id: G22. Status: fixed. A dropped family now ends a scan again, [on purpose](misspelt-family-read-as-empty.md).

Found by: a tester of the clients, with real processes and Google's clients.

## How it showed

Fifty callers looked for a rare column in four million rows, and left after 300 ms. The servers were still busy for them 50 s later.
And a scan whose filter named a family ended with `INVALID_ARGUMENT` when that family was dropped, though to Bigtable a filter may name any family.

## The cause

The client library asks for page after page until one has a row, and the gateway looked at its caller only between such rows.
A gateway falls back to whole rows when the store knows no such family, but did so only for a scan's first page.

## The fix

The gateway tells the library when the call has ended, and no further page is asked for. The fallback now applies to every page, and goes on after the last row.
In `LongCallsTest`, `aScanThatFindsNothingEndsWhenItsCallerHasLeft` and `aScanGoesOnWhenAFamilyThatItsFilterNamesIsDropped` failed without the fix. The tester's programs were not run again.

## What it cost

A scan through a table from `Table.abandoningWritesWhen` now fails once that caller has left. Such a scan [still shows no progress](gateway-scan-shows-no-progress.md).
