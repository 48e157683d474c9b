# A scanner misjudged whether its caller had a page

Id: CN4. Status: fixed, but for waits that the scanner cannot see.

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

## What is open

In the third way the call completed, and nobody touched its future. The scanner sees just the same when a caller has the page and asks for the next before it looks at the rows, which the manual allows. A slow stage whose retry comes from yet another thread is like that too.

- *Offer an unclaimed page again.* This was written, and taken out before it ran: the second kind of caller would get a page twice.
- *Put unread rows at the front of the next page when that is first read.* It is right for callers who read pages in order, and gives others an error out of `List.size`. It was not built.
- *Have the caller pass a position.* That is the true cure, but a new call does not help programs that use the old one.

## Tests

`ScannerTest.aPageThatOnlyASideStageHasReadIsNotSkipped` and `norIsOneWhoseStageIsStillAtWork` were seen to fail without the fix. The third way is marked there as a known bug.

## Cost

Those two kinds of caller get an error where they got a short scan.
