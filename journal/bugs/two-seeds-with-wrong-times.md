# Two seeds of the store's simulation had wrong times

Ids: SD4, SD5. Status: SD4 is fixed, and SD5 is open as a form of C44.

Found by: the developers, in [1,000 fresh seeds](../runs/closing-runs-at-version-10.md) with the product of `99824313`.

| id | seed | run | how it showed |
|---|---|---|---|
| SD4 | 820191 | stopped clocks | A cell was gone 6,558 ms early |
| SD5 | 820715 | wide | A picked timestamp was 131 ms further behind than the 5 s that are allowed |

Any change gives a seed another schedule, so both were traced at `99824313`. Neither has been shown on real processes.

## SD4 was SD3

The monotonic clock of one of two machines leaps by 84 s at the instant at which the other loses power, and the cold start goes on from the leap. That is [SD3](one-leap-was-believed.md), but with a right wall clock.
`BelievedLeapTest.aStandbyThatIsLeftAloneDoesNotTakeItsLeapForTime` now has this case too, which fails at `99824313`. The seed passes with SD3's fix laid over that commit.

## SD5: the last clock had stood still

**Cause.** One server was suspended for 5.2 s, and every other process that knew the time died before it was corrected. So its clock was the only voice at the cold start.
A clock counted as stopped only if it was behind the recorded time, and this one had since passed the record. It was taken to have run on, so the wall clocks of most machines were not followed at once. The error is as long as the suspension.

**A fix that was undone.** If only one machine had a voice, and most wall clocks were ahead of it, we stepped to those clocks at once, as after a stop of the whole cluster.
An independent test of that fix at `b54a3736` broke it on real processes (BT4). With one server left, all wall clocks jumped two hours ahead for half a minute as the other nodes started. Puts were stamped two hours ahead, even after the jump had ended.

A machine whose monotonic clock stood still looks just like that jump, which is the argument of [C44](woken-machine-stamps-in-the-past.md). The old error ends within a minute, and the new one stayed in the rows, so we went back.

**Test.** `LastClockStoodStillTest` finds timestamps 30 s behind, and is expected to fail.

**The seed with that fix.** Laid over `99824313`, the fix makes the step with the cold start, and the timestamps are right. The run then **fails** 6 s further on, with a cell that is shown 5.09 s after its age.
That is [N24](cells-do-not-age-while-the-cluster-is-off.md): no surviving process saw those 5.2 s pass, so they age no cell. The model excuses an outage from the last answer before it hears of a cold start.
Here nothing was answered for 9.4 s, but the first answer overtook the heartbeat from which the model learns, so it excused only 82 ms. That makes the check too strict, and we have left it as it is.
