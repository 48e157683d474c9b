# The live copy from HBase put old values over newer ones

Id: GW4. Status: fixed.

Found by: an independent test of the gateway at `67bf8071`, with real processes.

**How it showed.** An application corrected points at their own timestamps in both stores while `FromHBase.java` copied. Some corrections were undone.

**Cause.** A bulk load is one write at the instant of its commit, so at equal timestamps it wins over all that was written since HBase was read.

**Fix.** Into a table that exists, the example puts each version on the condition that the table has none at that timestamp. A load that goes beneath the table's cells would be faster, but needs a new stored format.

**Test.** `LiveCopyTest` runs the example against a stand-in for HBase, and was seen to fail without the fix. With HBase 2.6.4, the case that showed it now lost none of 288 writes.

**Cost.** A live copy takes one conditional write for each version.
