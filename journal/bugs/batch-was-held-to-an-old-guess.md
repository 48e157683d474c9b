# A batch was held to a family that had long been dropped

Id: CN13. Status: fixed.

Found by: an independent test of clients at `2e3b458a`, on real processes.

**How it showed.** A family was dropped and made again, and a client made single writes to it for 10 s. Then a server died as a batch began, and all 256 of its changes were called invalid.

**Cause.** [A batch begins with a guess](batches-learned-families-one-at-a-time.md) at the table's families, and is held to it once a try may have been applied. Only other batches and scans corrected the guess, so it could be of any age.

**Fix.** Each alteration reaches a client with the table's map. The client drops a guess that has a family which that schema shows to be gone.
We weighed a guess that expires. It would send some batches twice in every such period, and still be wrong within it.

A client that has heard from no coordinator since the drop still has the old guess. It cannot know whether its lost try came before the drop, so it must refuse.

**Test.** `FamilyNewsTest.aBatchIsNotHeldToAFamilyWhoseDropTheMapHadShown` was seen to fail without the fix. The finder's program now holds.

**Cost.** None.
