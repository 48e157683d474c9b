# The live copy from HBase brought deleted rows back

Id: GW20 (N20), BG2, BG5. Status: fixed.

Found by: reading the example, whose manual warned of it.

**How it showed.** An application deleted rows from both stores while `FromHBase.java` copied. With HBase 2.6.4, 77 of 533 came back.

**Cause.** The copy put a cell that it had read before the delete.

**Fix.** After each batch of puts it asks HBase again, and takes back the versions that have gone. It then asks about those once more, in case a writer has put them again.
Writers must change HBase first. In the other order both looks can fall between a writer's two deletes, and no copy could notice.

**Limit.** A deleted row shows between the put and the second look, so readers move only after a copy has ended.

**Test.** `LiveCopyTest` runs the example against a stand-in for HBase, and was seen to fail without the fix. In the run with HBase, and with the fix, none of 1,629 came back, and the tables then compared equal.

**Cost.** One more batched get from HBase for each version.

## A copy that is killed

One that was killed between a put and the second look left the row for good, since the next copy no longer found it in HBase.
Each batch is now first noted in a table of its own, and the next copy begins with what is noted there. That table's name has the target's id, so a new table of the same name inherits nothing.

We rejected a sweep that takes back whatever HBase lacks. It would delete rows that only Refloat has, as when a copy is repeated after the writers have moved. A local file would be lost with the copy's machine.

**Test.** `LiveCopyTest.theNextCopyTakesBackWhatAKilledOneHasLeftAndNothingElse` was seen to fail without the fix.

**Cost.** One more put for each version and a delete for each row. A live copy now needs the role `admin`, as the other kind does.

## Two bugs that the notes caused

An independent test of that fix found both at `b54a3736`, with HBase 2.6.4.

- **BG5.** A copy was killed, its cells were corrected at the same timestamps, and the table was truncated. The next copy put the noted versions again, so 2,670 of 9,000 rows had their old values. It now puts nothing from earlier notes, and only takes back what HBase lacks. Its scan copies the rest.
- **BG2.** The notes got the target's families only when they were created. After a copy had failed for a missing family, every later one failed too, though the family had been added. Each copy now adds those that the notes lack.

The last two tests of `LiveCopyTest` show them.
