# A gateway refused large rows that it had room for

Id: GW7, GW13. Status: fixed.

Found by: an independent test of the gateway at `67bf8071`, with real processes.

**How it showed.** With 1 GB of heap, a scan of two rows of 200 MB ended `RESOURCE_EXHAUSTED`. So did a read of one of 240 MB whose shard moved.

**Cause.** A round kept its first pages until all later ones were sent. And nothing gave back what the pieces of a row had cost when the row was begun again.

**Fix.** A round of over 8 MB is let go before a later page is fetched. The scanner tells its listener when it drops pieces.

**Tests.** The two of the gateway's `LargeRowsTest`, both seen to fail.

**Cost.** The first pages of such a round's remaining spans are fetched again.
