# A suspension was made up for twice

Id: SD10. Status: fixed.

Found by: seed 132013 of the store's simulation, in its run of stopped clocks, at `1a32da057`.

**How it showed.** One of two machines was suspended for 21 s, while the other's server and coordinator were paused. All woke at the same instant. A second later a put was stamped 21 s ahead. Nothing was lost.

**Cause.** The suspended machine's server and the coordinator decided the time at once, and differently.

1. The server found the true running time, by the wall clock of storage. It noted the anchors of three other processes in `LastAnchors`.
2. The coordinator had had a gap, so it heeded no wall clock, and went by the stopped machine. It made up the 21 s with a step, and set the server back.
3. The server's old anchors now led its clock, as they do after a stop of its host. It brought them back and followed them, and the step stayed.

We first took it for a limit of the design, since two machines cannot outvote each other. Printing each change of an anchor showed the third step.

**Fix.** An old anchor shows a stop only as far as no step has made up for that since.

**Test.** `LastAnchorsTest.anAnchorThatShowsAStopIsBroughtBackUnlessAStepHasMadeUpForThat` was seen to fail, and the seed passes with the fix laid over its commit.
The same faults, staged on purpose, hit the race in one seed of 40, and in none of 25 on three machines. So no test of a whole cluster would keep its hold on it.
