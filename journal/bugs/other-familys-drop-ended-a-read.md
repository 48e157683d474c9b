# Dropping a family ended reads through a gateway that did not select it

Id: CN15. Status: fixed in part.

Found by: an independent test of the clients at `2e3b458a`.

**How it showed.** A `ReadRows` with the pattern `a|b` on families ended `NOT_FOUND` when the family `other` was dropped.

**Cause.** For a filter that servers cannot apply, the gateway reads whole rows, and such a read fails at any drop.

**Fix.** A client already learns the names of the families that have gone, and sends them for servers to judge. The gateway now has it leave out those that cannot affect the filter (`FamilyUse`, `Table.needOnly`).
A family counts if its cells may pass, or reach a condition, an offset, a limit on a row's cells or a sink. The routing cookie carries the families' names, so that a resumed read can do the same.

**Options.** To go on under a new pin would miss a needed family that is replaced at that moment. To expand the pattern by the table's schema would make each read wait for a coordinator.

**Limit.** The names are not known below cluster version 9, nor to a resumed read if they take over 2 KB. Such a read still ends at any drop. `NamesakeTest.alsoIfTheFamiliesHaveLongNames` is the expected failure.

**Tests.** Three of `OtherFamilyDroppedTest` were seen to fail without the fix. `NamesakeTest` has one for a resumed read.

**Cost.** One more header in the answer to a read or a batch.
