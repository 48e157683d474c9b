# A scan went on in another table of the same name

Id: U1. Status: fixed.

Found by: trying what users of like systems have met.

## How it showed

A table was dropped and made again, the usual way to empty one, between two pages of a scan. `scan --tsv` printed 10,000 of 50,000 rows and exited with 0.
A `Scanner` gave 10,000 rows of the old table and 40,000 of the new. Every request went by name, and the router compared ids only for a write that might have been applied.
Batches, imports and a row's pieces had the same fault, and so had families.

## The options

| option | verdict |
|---|---|
| Ask the coordinator for the ids when work begins | Exact, but each scan and batch would cost a call, and need a coordinator, which data now does not |
| Take the ids from the client's cached map | The first idea, and wrong. The map lags, so a scan just after `drop` and `create` would be pinned to the dead table and fail |
| Fail on any change of the schema's version | Raising a limit would end every long export |
| Carry a name and an id for each family | Exact, but up to 100 pairs in each request of a scan |
| **Take them from the first answer** | Chosen. No further call, and 10 bytes in each request of such work |

None but the last was built. Its cost in time was not measured.

## The fix

`Table.pinned()` gives requests one `TablePin`. Scans and batches use it themselves. Shard ids are never used again, so the client alone can keep to a table: it sends nothing to another table's shard, and believes no answer from one.

Families need the server, which resolves their names. Their ids rise, so two numbers describe a set of them: the highest id ever used, and how many there were (`FamilySet`).
A later schema has dropped one of the set exactly when it has fewer with ids up to that one. A read is checked after it has read. A write is checked under the shard's lock, after the dedup table, so that a retry still gets its first outcome.

A read that loses a family is `ABORTED`. `INVALID` was the first choice, but a scan of whole rows is a valid request that succeeds if begun again, and the drills would rightly have reported it.

A `get` of a wide row is not pinned. It has returned nothing yet, and the server already has it begin again under a new schema.

## What the pin does not cover

Changes that a batch sends before its first answer carry no families. One that is delayed on its way through both a drop and a re-creation of its family lands in the new family, as any single write would.
`import` therefore sends its first cell alone. A family that is added during a scan shows in later rows, as any new cell does.

Tests: `NamesakeTest`, `PinnedWorkTest`.
