# Five ways in which the running time still hid a put, or brought cells back

Id: C14. Status: fixed.

Found by: an independent reviewer, who attacked an earlier fix.

An independent reviewer attacked [the cure for wrong clocks](wrong-clocks-erased-cells.md). Each of these was reproduced in virtual time, by a test that was seen to fail before its fix. None was run with real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| An acknowledged put was hidden for good | The end of a raised limit on age was settled, and the time stepped back before a server heard of that end. It stored a put with a low timestamp under the old limit | The time does not step back while such a schema is on its way (`Stakes`) | `RunningTimeTest.aStepBackWhileTheEndOfARaisedLimit…` |
| A server's running time was ten minutes ahead. A new coordinator takes that over, so every cell would be that much older | A server's first time is its wall clock, moved to fit between its call and the answer. A pause or slow storage makes that interval long, and a wall clock that is ahead then counts | A first answer that took over 2 s is ignored. The next heartbeat brings another | `ServerClockTest` |
| Expired cells came back when a suspended coordinator woke, with no standby | Its running time had stood still, and every server went back to it | If every live server is over 2 s ahead, by its wall clock too, the coordinator catches up. Such servers are told no time for up to 10 s, until that is decided. This has since been [replaced](woken-coordinator-takes-the-time-back.md) | `RunningTimeTest.aCoordinatorWhoseClocksStoodStill…` |
| Expired cells came back after the coordinators died between recording a step and telling it | The next one ignored the servers' time, and their marks, since they knew of too few steps | Only a cold start makes a running time useless. Those are now counted apart | `RunningTimeTest.whatExpiredAfterAStepThatNoServerHeardOf…`, two tests |
| Expired cells came back after more than 32 steps | Two lines were merged although a limit on age had moved from the lower to the higher | Such lines stay apart (`TimeSteps.shortenedAt`) | `TimeStepsTest.noStepForwardsShows…` |

## What it cost

- A step back waits for an alteration of a table whose limit on age was ever raised. If a shard of that table is offline, timestamps stay ahead until it is back.
- With many different limits on age, the record can have more than 32 lines.
- Formats: a server's report of its clocks has one more field. The upper half of the count of steps counts cold starts, and the folders under `time/` are named for that.

A server that is told nothing for over a minute after a merger can still see the last case. [Two](stopped-clocks-expire-cells-early.md) [more](unrecorded-time-brings-cells-back.md) pages tell what was fixed later.

## Attempts to break it

A [second reviewer](../changed-checks.md) broke the fix for a suspended coordinator. It could [expire a put early](catching-up-expired-a-put.md), and [one odd server defeated it](woken-coordinator-takes-the-time-back.md). Both are fixed.
