# A write could be begun after its caller's deadline had passed

Id: G20. Status: fixed.

Found by: the developer, by reading, while narrowing [K18](abandoned-attempt-lands-after-its-retry.md). Tests confirmed each way.

## How it showed

A Bigtable client whose deadline has passed sends its write again, and then perhaps a newer one. If the first attempt is applied after that, it undoes the newer write.
Gateways and servers are meant to begin no write once they know that its time is up. There were four ways past that.

| where | how | its test, which failed without the fix |
|---|---|---|
| Gateway | Only a timer ended a call. After a pause, the call's thread could run first | `AbandonedAttemptTest.noWriteIsBegunAfterItsCallersDeadlineThoughTheTimerIsLate` |
| Between the two | A sender whose time is up tells the server 1 ms, since 0 means no limit. That was enough for a server that is not busy | `CallRunnerTest.aChangeWithOneMillisecondLeftIsNotBegun` |
| Server | One call carries many callers' changes. The clock was read for every 32nd only. Changes that waited behind another of their row all had the latest of their deadlines, which was looked at once | `CallRunnerTest.noChangeIsBegunOnceItsOwnTimeHasRunOutBehindAnother` |
| Shard | A change that had waited for storage was made however long that had taken | `CostlyReadTest.aChangeThatHasWaitedBeyondItsDeadlineIsNotMade` |

## The fix

The clock is read just before each step that can lead to a change: by the gateway before it sends, by the server before each item, and by the shard after each wait. A server takes 1 ms to mean that no time is left.

## What it cost

One more reading of the clock for each get or change, which was not measured. One that is sent with under 2 ms left is refused. No format changed.

## What is left

A change that is itself waiting for storage, with later changes of its row behind it in the same call, has the latest of their deadlines for that wait. A server may also be paused just after it has read the clock, and a cancellation before the deadline does not reach it. These are parts of K18.
