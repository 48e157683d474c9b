# File nodes held on to the last lengths that they had spread

Id: CH2. Status: fixed.

Found by: `MonthsSimulationTest`, in CI at `6e672533`. It had passed at `5211eb72`, under another schedule.

## How it showed

The heap had at most 2 instances of `HeldCopy` in the second quarter of the run, and 10 to 13 in the last. Day by day, that was one step and no slope.

## Cause

`LengthSpreader` remembers the last list that it sent to each keeper, so as not to send it twice. It kept those lists after the catalog had caught up. They were bounded, but the count rose whenever one more node had met a late catalog.

## Fix

It forgets them once nothing is overdue. The count is now 1 to 3 on every day, with the seeds 1 and 2.

## Failed attempts

- We first suspected `AcknowledgedLengths.settledAt`, the only field of that type. The real holder has the type `LengthList`.
- We then took the objects for messages under way, and had the drill use the lowest of four counts, 770 ms apart. Six seeds passed. But a planted leak showed eight instances too many, and the four counts of a day turned out to be equal. The extra waits had only moved the schedule, so that change was dropped.

## Test

`MonthsSimulationTest.nothingKeepsGrowingInSixteenDays`, unchanged, and no longer marked. It fails without the fix.

## Cost

A list that becomes overdue a second time is sent once more.
