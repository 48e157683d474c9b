# One machine's leap of both clocks was believed

Ids: SD2, SD3. Status: fixed.

Found by: `StoppedClocksRun`, in 3 of 150 fresh seeds at `2e3b458a`. All three fail alike at `c637e6de`, where we traced them by printing the voices of each decision. None has been shown on real processes.

## SD2: a second leap of the same size, on another machine

**How it showed.** Seed 710005 has four machines. The monotonic clock of the second leaps by two hours, and is corrected. Half a minute later, both clocks of the first leap by two hours. Others follow it, and a timestamp is two hours ahead.

**Cause.** The second machine's server held an anchor for the standby beside it, which was two hours off, as after that machine's leap. `AnchoredClock.settle` dropped only the wrong anchors of clocks that it had just read.
So the standby's voice agreed with the first machine's, and the latest time that two machines show is believed.

Only one machine leaps at a time, so we count this as within the fault model. It takes two leaps of the same size, before the old anchor is dropped for its age.

**Fix.** A leap is its machine's, so it voids every anchor of that machine which has not just been found right (`AnchorTable.leapt`). A process learns of one when its own clock is set back, when a reading is ahead of the decided time, or when a process's new anchor lies below its old one.
The last is for a machine whose server has corrected itself before anybody else saw the leap. It has no test of its own.

**A wrong guess.** That passed our test of one clock, but seed 710005 failed as before. Printing each anchor as it was taken up showed a second store of them. `LastAnchors` keeps lapsed ones, to tell a stop of the server's host, and had brought back one from 46 s earlier.
It now brings back none whose machine was found to have leapt over 2 s ago, and forgets a standby's once that keeps the time itself.

**Cost.** Those processes have no voice until they are anchored again, two rounds after they answer. A machine that leaps while all its processes are silent is not noticed, but a second leap then makes two wrong machines at once.

## SD3: one of two machines leaps as the other loses power

**How it showed.** In seeds 710009 and 710091, both clocks of one machine leap at the instant at which the only other loses power. In the first seed a timestamp is then two hours ahead. In the second, after a leap of 71 s, a cell is gone early.

**Cause.** The standby takes over and makes a cold start. The server beside it reports the leap as missed. The file node there counts no gaps, so its voice is given the coordinator's own, but a coordinator with no anchor has counted none.
`ColdStart.originBy` goes on from the most that any process saw pass, which is then the whole leap.

The fault model allows a leap only while a second machine is up, so this lies just outside it. But its list of limits names only a fast clock on a last machine, and the early expiry looks curable, so the simulation's check stays as it is.

**Fix.** A process that counts no gaps has those of any process on its machine that does, whoever asks. If none is heard, all the time since its anchor was checked counts as missed (`AnchoredClock.unwatched`), which covers a machine with no server.
This replaces the rule for the asker's own machine. Two machines that agree still bear each other out.

**Cost.** If the only clock left is a file node's, and the server beside it was paused or there is none, cells expire late by that spell.

## Tests

`BelievedLeapTest` has a test for each, and both were seen to fail. That of SD2 drives one `AnchoredClock` by hand. Two scripts for a whole cluster failed to stage it, probably because the server never read the standby's clock at the right moments.
`LastAnchorsTest` has the second cause, and was seen to fail too.

Other changes have since given the three seeds other faults, so that they pass even without the fix. We therefore ran them on `2e3b458a`: all three fail there, and all pass with the three mended classes laid over it.
The seeds 710000 to 710149 pass at `0a51f6f8`.
