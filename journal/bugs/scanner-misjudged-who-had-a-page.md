# A scanner misjudged whether its caller had a page

Id: CN4, CN12. Status: fixed. [The cure](#the-cure-a-page-leads-to-the-next) replaced the call, and what stands before it here is the history of the old one.

Found by: an independent test of clients at `3267f43f`, which tried to break the fixes of CL2 and CL3 on real processes.

## What a user saw

After one timed wait, a scan by `nextPageAsync` ended normally with 40,000 of 50,000 rows. There were three ways:

1. A side stage counted the rows after the wait for the page had timed out.
2. The wait was for a slow stage that had read the rows, and was still at work.
3. The page's future was returned from inside another's `thenCompose`, and the wait was for that other.

## Cause

`OfferedPage` excused two kinds of stage that had been given up: the first, since its caller might have come back with a callback, and any that was not done, since it might be the one that asks for the next page. It never sees the third way.

## Fix

A stage is claimed again when a later one is made from it, so the first needs no excuse. One that is not done is excused only for another thread than the one that gave it up. Both ways now end in `ABORTED`. An offer that is replaced is cancelled, so no stage gets its rows as well.

In the third way the call completed, and nobody touched its future. The scanner sees just the same when a caller has the page and asks for the next before it looks at the rows, which the manual allows.
So it does not decide at that moment. **Rows leave the scanner when somebody looks at them**, or gets them from a wait on the page's future. The first look at a page also takes the rows of all earlier ones that are unread.
A caller who has lost a page finds its rows at the front of the next. One who has kept it looks at it first, and finds them there. A page that has lost its rows fails with `ABORTED`, so none come twice.

That also cured a repeat, which we found by reading: a stage that asked for the next page before it looked at its own got the same page again, if another thread's wait for the stage had timed out.

An independent test of clients at `2e3b458a` found three more ways on real processes (CN12), each after a wait in vain. A stage that only watched for the page's end had it skipped. A stage that was still queued got rows that also came again. And `resultNow` did not count as a wait that succeeded.
The rule cures the first two, and `resultNow` now counts. `ScannerTest` has each, and they were seen to fail on the old code.

| option | verdict |
|---|---|
| Offer an unread page again | A caller who asks before it looks gets a page twice |
| Give each page, at its first look, the oldest unread rows only | Pages that are looked at out of order are silently swapped |
| Count a page as taken once any stage has run | A stage such as `whenComplete` only passes the rows on |
| Drop the record of waits that timed out, and keep only the new rule | Each retry would need a new fetch, so a caller with a short wait would never get a page |
| Have the caller pass a position | It helps no program that uses this call. A new scan from the last kept key does that already |

## Why no rule covers every program

Take `other.thenCompose(_ -> scanner.nextPageAsync().thenApply(convert)).get(time)` in a loop. In one run the wait returns just after `convert` has read the rows, and the loop keeps its result. In another it times out just before.
A wait that times out leaves no mark on `other`'s future, and calls nothing of ours. So in both runs the scanner sees one stage made, the rows read once, and the next call. The first run needs the next page, and the second the same one.
A scanner that refused would refuse the first, which is plain use. Such a caller must wait for the same future again, as with any iterator whose result it has thrown away.

## Tests

In `ScannerTest`, `aPageThatOnlyASideStageHasReadIsNotSkipped`, `norIsOneWhoseStageIsStillAtWork`, `aPageThatWasOnlyPassedToAFutureOfTheCallersOwnComesAgain`, `rowsThatNobodyLookedAtLeadTheNextPageAndLeaveTheirOwn`
and `aStageMayAskForTheNextPageBeforeItLooksAtItsOwnWhileAnotherThreadPolls` were seen to fail without the fixes. The case above is marked there as a known bug.

## Cost

Callers of the first two kinds get an error where they got a short scan. So does one that takes pages by callbacks and first looks at them out of order, which used to work.
The scanner keeps every page that was asked for and not looked at, until a later one is.

## The cure: a page leads to the next

The argument above is sound, and its conclusion was wrong. It shows that no rule can repair a call that moves a hidden cursor. We took that for a limit, and wrote it into the fault model. But the call was ours to change.
`nextPageAsync` is gone. A `Page` is a value with `rows()` and `next()`, so the caller holds the position, and one who has lost a page still has the page before it. Nothing has to judge who has seen what.
`OfferedPage`, with its 288 lines and its subclass of `CompletableFuture`, went with the call, and so did both uses of `ABORTED` and an exemption in `ArchitectureTest`.

`ScanCursor` is where a scan stands, as an immutable record with a function from a reply to the next cursor. `PageFetch` runs one try at a page at a time, and keeps its result.

| option, all judged by reasoning | verdict |
|---|---|
| Each `next()` sends a request of its own | A caller whose wait is shorter than a fetch would never get a page, and a large row would be begun again after each timeout |
| A page remembers the next page | Whoever keeps the first page, as a scanner does, then keeps every row of the scan |
| A page remembers the next page's rows and cursor, and each caller gets a new `Page` around them | Chosen. Asking twice joins one fetch, and a page keeps at most two pages' rows |
| Keep `nextPageAsync` beside it | It would still skip pages |

`PageTest.everyPageThatIsLostComesAgainAndIsFetchedOnce` loses every page of a scan in each of nine ways, and checks the rows and the number of requests. The last way is the one that was marked as a known bug, and failed on the old call.
