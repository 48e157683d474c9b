# A put escapes its batch's delete if either is in a `RowMutations` (VL7)

Status: open. An independent test of the fixes to HBase's API at `8c55168a` found it.

In one `Table.batch`, a delete through 1017 is followed by a put at 1016. If either is wrapped in `RowMutations`, the put is visible. HBase hides it, and so do we when both are bare.

**Cause.** A delete leaves no marker in the store, so the client hides the puts of the same batch. `RowSteps.add` and `DeleteMarkers.applyTo` see only bare puts and deletes.

No fix has been tried. It would be the fourth case in which the client imitates a marker. Lasting markers on the server would replace them all, and cure [the rest of AM4](mutator-gathered-and-cut-at-the-wrong-places.md#what-is-left) too.

**Test.** `DeleteInBatchTest.soDoesOneInsideRowMutations` is expected to fail, beside its control.
