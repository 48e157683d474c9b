# Through a gateway, a put that is sent again can replace a later append or increment

Id: G12. Status: the put no longer shows twice. It still replaces the append, which is Bigtable's rule.

Found by: a tester, with real processes, who attacked the fix for [G4](put-at-a-shown-timestamp-vanished.md).

## How it showed

A client whose clock is ahead puts a cell with its own timestamp T, loses the answer, and sends the put again. An append or increment that was acknowledged in between is stamped T and a microsecond,
and the second put replaces it: 20 times of 20 with a clock 2 s ahead, and never with a right one. The put then shows twice.

## Our part, and its fix

The put showed twice because we stamped the append a microsecond above it. Bigtable's API gives an append or increment the greater of the cell's timestamp and the server's time.
A gateway now does the same on every table (`RowChange.keepingFutureTimestamps`), so the cell has one version at T throughout.

## What is Bigtable's own

The second put still replaces the append. By the API's rule the append has the timestamp T, and a `SetCell` at T replaces what is there. We did not run that against the service.
A program that puts at T, appends, and really puts at T again must see its last put.

We first wrote that nothing marks a retry. That is wrong: clients send `bigtable-attempt`. But it does not say whether the first attempt *arrived*, and nothing names the request.
Take a cell that another client has put at T and appended to. If our caller's first attempt was lost on the way, its retry must be applied. If that put was its first attempt, the retry should be skipped. The gateways get the same requests in both cases.
Comparing values would guess rightly most of the time, and otherwise drop an acknowledged write.

**Test.** `GranularityTestCase.aPutInTheFutureThatIsMadeAgainAfterAnAppendShowsOnce`, on both kinds of table, has a program that really puts twice. `RetriedWriteTest.oneWithoutReplacesItWithItsOwnValue` has the retry, and asserts what the manual says. A retry [with an idempotency token](gateway-retry-is-a-new-write.md) leaves the append.
