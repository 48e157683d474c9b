# One machine's leap of both clocks is believed

Ids: SD2, SD3. Status: open. No fix has been tried.

Found by: `StoppedClocksRun`, in 3 of 150 fresh seeds at `2e3b458a`. All three fail alike at `c637e6de`, where we traced them by printing the voices of each decision. None has been shown on real processes.

## SD2: a second leap of the same size, on another machine

**How it showed.** Seed 710005 has four machines. The monotonic clock of the second leaps by two hours, and is corrected. Half a minute later, both clocks of the first leap by two hours. Others follow it, and a timestamp is two hours ahead.

**Cause.** The second machine's server held an anchor for the standby beside it, which was two hours off, as after that machine's leap. `AnchoredClock.settle` drops only the wrong anchors of clocks that it has just read.
So the standby's voice agreed with the first machine's, and the latest time that two machines show is believed.

Only one machine leaps at a time, so we count this as within the fault model. It takes two leaps of the same size, before the old anchor is dropped for its age.

**A possible cure.** Drop the anchors of a machine's other processes whenever one of its clocks is found wrong.

## SD3: one of two machines leaps as the other loses power

**How it showed.** In seeds 710009 and 710091, both clocks of one machine leap at the instant at which the only other loses power. In the first seed a timestamp is then two hours ahead. In the second, after a leap of 71 s, a cell is gone early.

**Cause.** The standby takes over and makes a cold start. The server beside it reports the leap as missed. The file node there counts no gaps, so its voice is given the coordinator's own, but a coordinator with no anchor has counted none.
`ColdStart.originBy` goes on from the most that any process saw pass, which is then the whole leap.

The fault model allows a leap only while a second machine is up, so this lies just outside it. But its list of limits names only a fast clock on a last machine, and the early expiry looks curable, so the simulation's check stays as it is.

**A possible cure.** Give a file node's voice the gaps of a server on its machine. Cells would then expire late where that server was only paused.

## Tests

`BelievedLeapTest` has an expected failure for each. That of SD2 drives one `AnchoredClock` by hand. Two scripts for a whole cluster failed to stage it, probably because the server never read the standby's clock at the right moments.
