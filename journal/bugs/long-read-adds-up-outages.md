# A long read adds up the outages that it meets

Id: N27. Status: open.

Found by: [an independent check of the promises](../runs/promise-check-version-8.md), on real processes.

**How it shows.** A get of a wide row timed out after 70 s, and scans took 86 and 88 s, though no shard was away for over 45 s.

**Cause.** Such a read takes several round trips, under [one timeout](wide-read-outlasted-its-timeout.md). If a second fault comes before the last piece, it waits for both. A timeout for each piece is what we had before, and that bounded nothing. No other fix has been tried.

**Test.** `LongReadsTest.aWideRowIsReadAmidOutagesThatSmallGetsOutlast` is the expected failure. A row of 8 MB meets two outages of 35 s, each of which a small get outlasts.

**Why no fix removes it.** A request must end within its timeout, and a read needs its shard to be up for as long as its bytes take to cross the link. Outages that each stay within their limit can leave less than that in any one timeout.
Larger pieces, or a stream, would only move the size at which that happens. A scanner keeps its pieces for that reason.
