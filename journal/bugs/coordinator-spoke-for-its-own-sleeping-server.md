# A coordinator spoke for the paused server on its own machine

Id: C93. Status: fixed.

Found by: the closing run of fresh seeds, in seed 4100250 of `StoppedClocksRun`. It is a neighbour of [C29](paused-servers-age-what-a-suspended-one-stamped.md).

## How it showed

There are two machines. The first is suspended for 6 s, so that its clocks stand still, while the second is paused. The second's coordinator wakes and takes over. Then the first machine wakes, gives it a time that is 5 s behind, and stamps cells by that time.
When the second's server wakes too, the time catches up by 5 s, and those cells age by as much. One was gone 3.8 s early.

## Cause

A time is [backed](../decisions/cluster-time.md#four-invariants) if the coordinator hears every machine that could know better. `Holders` left the coordinator's own machine out of those, as if it spoke for the server there.
But a coordinator that is new, or was paused, has only copied its time, here from the suspended machine. So it confirmed that machine's time on that machine's word. Its own server knew better, and a wall clock of storage bore that out.

## Fix

Until its time has once been backed, the coordinator waits for a server on its own machine as it does for any other. If that stays silent there is a cold start, after which the sleeper's pause no longer counts, and the time steps instead.
The change only withholds a confirmation. A cluster whose servers are all on the coordinator's machine is not affected.

**Test.** `RunningTimeTest.norIfTheSleeperSharesItsMachineWithACoordinatorThatCopiedTheTime` fails without the fix. With it the seed passes, and so did 799 of 800 fresh ones. The other fails in the same way without it, by C44.

## What it cost

If a coordinator takes over or wakes while the server on its own machine is away, and only one other machine shows the time, there is now a cold start. Tables with a limit on age may be refused, and new servers wait, for about 3 s more, or 20 s if the silent server is not evicted.
That was already so when the missing server was on another machine. No format or protocol has changed.

Until the sleeper is back, the woken machine's [timestamps are still behind](woken-machine-stamps-in-the-past.md) (C44).
