# A long grace for stragglers outlasts the trouble that called for it

Id: SD7. Status: open.

Found by: the simulation of the file service at `b54a3736`, in one of 1,000 fresh seeds, 910276.

**How it showed.** Five seconds after a spell of lost and delayed messages, an append took 1.05 s under one dead disk. The limit is 1 s. Nothing was lost.

**Cause.** A client gives a straggler a grace of eight times the scatter that it has seen among copies, up to half of the `silence` timeout. That cap is 1 s by default, and was 2 s in this seed.
`PeerHealth` ignores an old estimate of the scatter, but the next append revives it, and each append takes only about a tenth off. In the seed the grace rose to 1.4 s, and was still 1.09 s four seconds later, since the client had made few appends.

A writer leaves at a quarter of the grace if it has a spare with three copies elsewhere. This one had none, because lost calls had held up the making of its spares, and the next spare waited out the same grace for the same disk. On three file nodes no writer has such a spare.

**Attempt.** We had `recordScatter` start from zero when its estimate is old. The seed then passes, but its faults differ too, so that proves nothing.
The change was not kept. It does not help a client that appends every second or two, whose estimate is never old. It also makes a client forget, at each pause, disks that are always uneven, and we had no time to measure what the further moves would cost.
An estimate that decays with time is the next thing to try.

**Test.** `StaleGraceTest.soItDoesAMinuteAfterTheDisksWereUneven` is expected to fail. The same script passes without the uneven spell.
