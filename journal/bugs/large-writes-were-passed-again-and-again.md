# A large write was passed by newer ones again and again

Id: S21. Status: fixed. [A queue](large-writes-had-no-queue.md) has since replaced `LargeRequestFairness` and its tests.

Found by: a tester, who saw little get done with 160 writers of large values. The developer then measured their waits, with real processes.

## How it showed

With no fault, four clients wrote values of 4 MB, one after the other, to a server with a heap of 256 MB. Half of the writes took under 0.1 s, and one took 22 s. With 160 writers of 10 MB, 22 writes timed out as unknown, while later ones were answered.

## The cause

Such a server has room for one or two of those requests at a time, and refuses the rest. A client that was refused backed off, for up to a second. The one that had been answered sent its next write at once, and got the room again.
The same happened among one client's writes: a new one tried again within milliseconds, and an old one once a second.

## The fix

Requests of 512 KB or more are *bulky*, and take turns.

- A port notes since when each connection's bulky requests have been refused (`LargeRequestFairness`). Others make way for one that has waited 2 s longer than they have, until it is in or has not tried for 1.5 s.
  Nobody makes way for over 5 s. That proved too weak a limit, so [way is now made for only a third of the time](announcements-starved-large-writes.md). The table below is from before that.
- In a client, bulky changes have a lane of their own. When one finds no room, that lane backs off, and the change keeps its place. Small changes no longer wait behind them.

## The tests

`LargeRequestAdmissionTest.aConnectionThatIsAlwaysAnsweredMakesWayForOneThatIsAlwaysRefused` and the client's `OverloadTest.aBulkyChangeThatFindsNoRoomIsPassedByASmallOneButByNoLaterBulkyOne` were seen to fail without the fix. `LargeRequestFairnessTest` has the rules.

These are single runs of 25 to 80 s, with the whole cluster on four cores of a busy machine. Each writer sends its next value as soon as the last is answered.

| writers | clients | value | longest wait, before | after | MB/s, before | after |
|---|---|---|---|---|---|---|
| 4 | 4 | 4 MB | 22 s | 3.9 s | 44 | 23 |
| 12 | 12 | 10 MB | 36 s | 7.3 s | 45 | 29 |
| 160 | 16 | 10 MB | 22 timed out | 60 s, and none timed out | 31 | 33 |
| 160 | 160 | 1 MB | 34 s | 35 s | 25 | 20 |

## What it cost

While a few clients compete for that room, it stands empty until the oldest tries again, which took up to half of the throughput above. No format or message changed.

Among connections that have all waited for over 5 s, it is chance who goes next, as the last row shows. So a server that is offered a minute's work at once can still let some of it time out.
