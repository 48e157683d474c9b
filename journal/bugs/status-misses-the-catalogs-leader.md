# `status` missed a catalog leader that was not in its list

Id: O9. Status: fixed.

Found by: a tester of the operator's tools, with real processes.

**How it showed.** After a member had been replaced and the new one had come to lead, `status --catalog` with the old list said "No leader of the catalog answers", and left out the file nodes.

**Cause.** It asked only the members that it was given. Nodes and the other commands learn the rest from them.

**Fix.** If none of those leads, it asks them who the members are, and then asks the others.

**Test.** `StoreCommandsTest.anyMemberOfTheCatalogLeadsStatusToItsLeader` failed without the fix.

**Cost.** With silent members and no leader, `status` can take up to 4 s longer.
