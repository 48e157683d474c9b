# A gateway refuses some small changes to very large rows

Id: G6. Status: open.

Found by: a tester of the clients and connectors, with real processes.

## What a user sees

Each of these is called invalid, and changes nothing.

- A `CheckAndMutateRow` on a row of over 32 MB, if its predicate names a qualifier with no family, or by a pattern. Name the family and the exact qualifier.
- A delete of a range of time from a column with over 100,000 versions. Delete the whole column, or lower the family's limits.

## What is known

**Cause.** The gateway [reads, decides, and writes if what it read is unchanged](gateway-atomic-rows.md). The store can select only families and exact columns, so the first case depends on the whole row.
The store deletes only whole columns, so the second puts back every version that stays, and a change has at most 100,000 mutations.

**No fix has been tried.** The first needs selections by qualifier in the store, and the second a tombstone for a range of time.

**Tests.** `MutationsTest.aPredicateOnOneSmallCellOfALargeRowIsAnswered` and `aFewOfVeryManyVersionsCanBeDeleted` are expected to fail.
