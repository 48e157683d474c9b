# A scanner that was interrupted skipped up to 10,000 rows

Id: E8. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** A thread was interrupted while it waited for a page of a scan, and then went on with the same scanner. The scan ended normally, without that page's rows.

**Cause.** The scanner's position moves when a page arrives. The reader had stopped waiting, but the page still came, moved the position, and was given to nobody.

There were twins. The same rows were lost if the caller of `nextPageAsync` cancelled its future, or completed it itself, as `orTimeout` and `completeOnTimeout` do.
And `nextPageAsync` passed over rows that an iterator had fetched and not yet returned.
By reading, a page that fails (a timeout, a listener that throws, a row that is too large) leaves the position where it was.

**Fix.** The scanner keeps the page, and gives its caller a copy of the future. If that copy did not end with the page's rows, the next call gets the same page.
Rows that an iterator has left come first.

**Tests.** Four in `ScannerTest`, from `aScannerThatWasInterruptedGoesOnWithThePageThatItWaitedFor` on. All failed without the fix.
The hunt's reproduction `ScanSkipsPage` now holds.

**Cost.** A scanner refers to its last page until the next is asked for.

## Attempts to break it

An independent reviewer read the orders in which a page can arrive, fail and be given up, also in the middle of a row or a column that is cut, and found no gap or repeat.
A caller whose `get` with a timeout has expired must wait for that same future again, or cancel it, before asking for the next page. The scanner cannot see such a timeout.

Two new tests read a column of several replies from real servers: `ReadRowsTest.aColumnThatTakesSeveralRepliesComesBackWithEachVersionOnce` through a gateway, and
`StoreCommandsTest.aColumnThatTakesSeveralRepliesIsPrintedAsItWasImported`. Both passed at once.
