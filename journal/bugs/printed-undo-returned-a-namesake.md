# The printed undo of a drop returned a later table of that name

Id: OT1. Status: fixed.

Found by: a second independent test of the operator's tools at `67bf8071`.

**How it showed.** An application made a dropped table again, empty. The operator dropped that one too, and ran the `table undrop` that the first drop had printed. It exited with 0, and returned none of 100 rows.

**Cause.** The printed command named only the table, and `undrop` takes the last drop.

**Fix.** A drop prints `table clone undo-ID TABLE`, which names its own snapshot. To change what `undrop` chooses would break the manual's rule.

**Test.** `StoreCommandsTest.thePrintedUndoOfADrop…` failed without the fix. **Cost.** None.
