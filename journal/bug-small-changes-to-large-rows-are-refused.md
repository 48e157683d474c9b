# A gateway refuses some small changes to very large rows

Id: G6. Status: open.

Found by: a tester of the clients and connectors, with real processes.

## What a user sees

Each of these is called invalid, and changes nothing.

- A `CheckAndMutateRow` on a row of over 32 MB, if its predicate names its qualifiers by a pattern or a range, or names over 16 with no family. Name the exact qualifier.
- A delete of a range of time from a column with over 100,000 versions. Delete the whole column, or lower the family's limits.

## What is known

**Cause.** The gateway [reads, decides, and writes if what it read is unchanged](gateway-atomic-rows.md). The store can select only families and exact qualifiers, so the first case depends on whole families, or on the row.
The store deletes only whole columns, so the second puts back every version that stays, and a change has at most 100,000 mutations.

**What was fixed.** A predicate with an exact qualifier and no family was refused too. A selection can now name up to 16 qualifiers in every family, by a column whose family is empty, and the server resolves that against the table as it is then.
`MutationsTest.aPredicateOnOneSmallCellOfALargeRowIsAnswered` failed without that. With more, or with an older server, the gateway reads the whole row as before.

**What is left has not been tried.** Patterns would have to be matched on the servers, where a costly one holds a shard's lock. A tombstone for a range of time would change how every read and compaction counts versions.
Either risks more than a refusal that changes nothing.

**Tests.** `MutationsTest.aPredicateThatNamesASmallCellOfALargeRowByAPatternIsAnswered` and `aFewOfVeryManyVersionsCanBeDeleted` are expected to fail.
