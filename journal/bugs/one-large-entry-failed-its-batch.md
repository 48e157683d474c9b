# One entry that was too large failed its whole batch

Id: G5. Status: fixed.

Found by: a tester of the clients and connectors, with real processes.

**How it showed.** A `MutateRows` of ten small rows, and one with 18 MB, was called invalid as a whole, and nothing was stored.

**Cause.** `Table.writeAllAsync` threw for the first change that was too large or empty, although it promises that each succeeds or fails alone.

**Fix.** Such a change now gets a failed future, and the others are sent.

**Test.** `MutationsTest.anEntryThatIsTooLargeFailsAlone`.

**Cost.** A native `writeAll` with such a change now writes the others, and throws a `BatchException`, as it does for any other failure.
