# Files were still called lost after their copies had returned

Id: SD1. Status: fixed.

Found by: the simulation of the file service at `1a7850c4`, in one of 240 fresh seeds, 732010.

**How it showed.** One node came back with an old disk while the others were down, and messages were lost just before those returned. Two minutes later, with every node up, three segments were still listed as lost and four as unreadable.

**Cause.** No data was lost. We first suspected a retirement that ended at that time, or a wrong deletion. But a trace of commits, deletions and repairs showed that nothing had touched the two good copies.

While the good copies were away, repair had asked the old disk's node again and again to mend its own, and was refused at once. Each failure lengthens the next try and the pause after it, for the sake of slow disks, so these had grown to 64 s and 60 s.
Four calls then got no answer. Repair does not look at a segment while a try is open, so it missed the nodes' return, and the verdict stood for 124 s. For the first 64 s those calls also held all of that node's places for repairs.

**Fix.** A segment's failures are forgotten when one of its nodes returns or restarts, as they already were when an unlisted copy was found. In both cases an open try that followed a failure is now given up (`RepairScheduler.startAfresh`). A first try is left to run.

We did not stop counting prompt refusals. A slow node takes turns with those that refuse, so its tries would have grown more slowly. And the pause of a minute would have stayed.

**Tests.** `FalseLossTest.copiesThatReturnEndALossSoonThoughRepairsCallsWereLost` failed before in both of its cases: a call that is lost before the return, and one that is lost just after it.
With only this change on `1a7850c4`, seed 732010 has the same faults at the same times up to the return, and passes.
Seeds 720009 and 720127 failed at `2e3b458a` after the same two faults, with segments that were counted as unreadable. Both pass in the same way with only this change.

**Cost.** A node that restarts again and again keeps the tries for its segments short. A slow fetch goes on at its target meanwhile. Where no node returns, a call that is lost after many failures still costs two minutes.
