# A cancelled load was attached, and a snapshot that was kept expired

Id: SN4, SN5, RC3. Status: fixed.

Found by: an independent test of snapshots and bulk loads, and one of recorded requests at `67bf8071`, on real processes.

## What a user saw

A load's cancel was accepted, and its rows appeared all the same. A snapshot was deleted as expired just after it had been given another day.

## Cause

One decision was spread over several records, and other work ran between them.

## Fix

`Transaction.runNow` takes a procedure through its steps within the present record. The cluster's own deletions run in the record that finds their reason, whatever that is. The staging operation commits in the record that attaches its load, and no load is attached whose staging is rolling back.

Storing the expected expiry in the deletion would have needed a new format, and covered one reason of five. Discarding the load in the cancel's call would have missed its deadline and its lease.

## Tests

`LoadOutcomeTest.aLoadIsEitherCancelledOrAttached` moves the cancel through the steps. It and `BookkeepingTest.aSnapshotIsEitherKeptForLongerOrExpires` were seen to fail without the fix.

On a busy machine at `99824313`, the programs of RC3 and SN5 met their races too seldom to count. Run again unchanged at `31b2607a`, both held.
In RC3's, 267 cancels were accepted and left no cell, and 237 came too late. In SN5's, all 1,755 snapshots that were given another day were kept.

## Cost

Not measured.
