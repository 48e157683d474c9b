# One caller on several machines kept all others out of a gateway

Id: NL4. Status: fixed.

Found by: an independent test of clients and tenants at cluster version 13.

**How it showed.** A job with one certificate, limited to 1 MB a second, sent batches of 1 MB from 12 machines. Its calls waited in a gateway of 1 GB. Of another caller's 177 small puts to another table, 127 were refused for lack of room.

**Cause.** A gateway shared out its memory by certificate *and* machine. Each of those could take a part of what the others had left, so a few of them passed the seven eighths at which every new call is refused. A call that waits behind a limit is not stalled, and so is never evicted.

**Fix.** `CallMemory` also counts by the caller's name. A name's new calls are refused an eighth of its room before everybody's are, and its begun ones a sixteenth before. Past that, a machine gets in only while it holds under an eighth of what is left.

To count by name alone would have been shorter. But many deployments give all programs one certificate, and one of them could then have kept the rest out. And without TLS a caller could have taken any number of names.

**Cost.** A name that has a gateway to itself from several machines gets about three quarters of its memory for new calls, and no longer seven eighths.

**Test.** `CallMemoryTest.oneNameOnManyMachinesKeepsNoOtherNameOut` was seen to fail without the fix, in its two cases of 500 machines. In the tester's case all 329 puts then succeeded.

**What is left.** Many names can still fill a gateway together, and so can many machines that have neither a certificate nor a name. Without TLS, tenants on one machine still share that machine's part.
