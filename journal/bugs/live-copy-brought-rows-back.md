# The live copy from HBase brought deleted rows back

Id: GW20 (N20). Status: fixed in part.

Found by: reading the example, whose manual warned of it.

**How it showed.** An application deleted rows from both stores while `FromHBase.java` copied. With HBase 2.6.4, 77 of 533 came back.

**Cause.** The copy put a cell that it had read before the delete.

**Fix.** After each batch of puts it asks HBase again, and takes back the versions that have gone. It then asks about those once more, in case a writer has put them again.
Writers must change HBase first. In the other order both looks can fall between a writer's two deletes, and no copy could notice.

**Limit.** A deleted row shows between the put and the second look, and stays if the copy is killed just then. The comparison reports its range.

**Test.** `LiveCopyTest` runs the example against a stand-in for HBase, and was seen to fail without the fix. In the run with HBase, and with the fix, none of 1,629 came back, and the tables then compared equal.

**Cost.** One more batched get from HBase for each version.
