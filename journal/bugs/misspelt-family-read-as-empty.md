# A gateway took a misspelt family for an empty one

Id: U8. Status: fixed.

Found by: trying what users of like systems have met.

**How it showed.** A filter that named the family `stat`, in a table with `stats`, got `OK` and no rows. A scan of 200,000 rows took 8.6 s to say so, and a predicate took its false branch.

**Cause.** We assumed that Bigtable allows such a filter, as its emulator does. When the store refused the read, the gateway fetched every cell instead, and filtered them all away.

**What Bigtable does.** We could not run the service. Another project's tests against it record `NOT_FOUND` for a read whose `family_name_regex_filter` is an exact name, and `bigtable-hbase`'s own tests expect an error from a get of a missing family.
We found no record for a `column_range_filter`, for a name in a branch of a filter, or for a predicate. We treat them alike, since an error loses nothing and a false branch can.
A real pattern, such as `a|b`, names no family and may match none.

**Fix.** The compiler collects every family that a filter names exactly. Each read carries them as `required_families`, and the shard checks them against the schema by which it reads. The fallback is gone.
A family that is dropped in mid-scan now ends the scan, which reverses a part of [G22](gateway-scan-outlived-its-caller.md).
Each call uses one pinned handle, so the same goes for a family or table that is dropped and made again (`NamesakeTest`). The code is `NOT_FOUND` and not `ABORTED`, after which clients would resume in the new one without a word.

| rejected | why |
|---|---|
| Only pass on the store's refusal | The answer would depend on which parts of a filter happen to be pushed down |
| Check against the gateway's copy of the schema | It may lack a family that has just been created |

**Tests.** `ReadRowsTest.aFamilyThatTheTableLacksIsNotFoundWhereverAFilterNamesIt` and `MutationsTest.aPredicateChoosesOneBranch`.
