# A gateway refuses some small changes to very large rows

Id: G6. Status: fixed.

Found by: a tester of the clients and connectors, with real processes.

## What a user saw

A delete of a range of time from a column with over 100,000 versions was called invalid, and changed nothing.

## What is known

**Cause.** The gateway [reads, decides, and writes if what it read is unchanged](../decisions/gateway-atomic-rows.md). The store deletes only whole columns, so it puts back every version that stays, and a change has at most 100,000 mutations.

**What was fixed.** A predicate with an exact qualifier and no family was refused too. A selection can now name up to 16 qualifiers in every family, by a column whose family is empty, and the server resolves that against the table as it is then.
`MutationsTest.aPredicateOnOneSmallCellOfALargeRowIsAnswered` failed without that. With more, or with an older server, the gateway reads the whole row as before.

A predicate on a row of over 32 MB was also refused if it named its qualifiers by a pattern or a range. [Servers now apply those](../decisions/filters.md), and a costly pattern leaves the shard's lock as any long read does.
`aPredicateThatNamesASmallCellOfALargeRowByAPatternIsAnswered` failed until then. What servers cannot narrow, such as a condition on the whole row, still has the stated limit of 32 MB.

**The rest was left open at first.** We thought that a tombstone for a range of time would change how every read and compaction counts versions.

| weighed | why not |
|---|---|
| Put the versions back in several changes | A reader between them, or a crash, would find versions missing |
| Raise the limit for the gateway | A server cannot tell it from any other writer, and the limit bounds its memory |
| Have the shard delete and put back | An edit is bounded in bytes too, so this only moves the limit. It also needs a new kind of mutation |

The fix is [that tombstone](../decisions/deletes-by-time.md), and the fear was wrong: the count is untouched if the delete itself removes what was past the limit. The gateway now sends such a delete as one mutation. Its read and rewrite went, and with them the limit of 1,000 such deletes in a row's mutations, the threads that a batch needed for them, and the refusal of one after a put at the server's time.

**Test.** `MutationsTest.aFewOfVeryManyVersionsCanBeDeleted` was an expected failure until then.
