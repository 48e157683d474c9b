# One machine's leap of both clocks is believed

Ids: SD2, SD3. Status: open. No fix has been tried, and the causes below are guesses from the logs.

Found by: `StoppedClocksRun`, in 3 of 150 fresh seeds at `2e3b458a`. All three fail alike at `452816d6`. None has been shown on real processes.

## SD2: a second leap, on another machine

**How it showed.** Seed 710005 has four machines. The monotonic clock of the second leaps by two hours, and is corrected. Half a minute later, both clocks of the first leap by two hours, just as the second's processes resume from a pause.
The second and the fourth then take their own clocks to have lost two hours, and a timestamp is two hours ahead.

**Likely cause.** An anchor of the second machine from before its leap may have survived. It would agree with the first machine, since both leaps are of one size.

## SD3: one of two machines leaps as the other loses power

**How it showed.** In seeds 710009 and 710091, both clocks of one machine leap at the instant at which the only other loses power. A cold start follows. In the first seed a timestamp is then two hours ahead. In the second, after a leap of 71 s, a cell is gone at least 2.2 s early.

**Likely cause.** The only wall clock left is wrong at a cold start. For timestamps that may be the limit of [most wall clocks being wrong](timestamps-without-right-clocks.md), which the simulation does not excuse. The early expiry is not explained, since `ColdStart` is meant never to go on from a running time that is ahead.

**Tests.** `StoppedClocksRunTest` has the three seeds as expected failures. They depend on the schedule, so a pass after some other change proves no cure.
