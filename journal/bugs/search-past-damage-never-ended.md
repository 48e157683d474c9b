# The search past a damaged entry took hours

Id: F20. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for K36.

**How it showed.** One byte of a 2 MB array of small numbers rotted in all three copies of a log. `lost abandon` did not end, and kept every file node busy.

**Cause.** To find the next sound entry, a file node verifies whatever looks like a header. In such an array every eighth byte does, and claims half a megabyte: 125 GB in all. Ordinary reads of one damaged copy use the same search.

**First fix.** After 128 MB of guesses, only those were verified that a neighbour bore out: the damaged entry's length points there, the next number follows, or the file ends with it.

A second tester broke that with readings that vary little, which often look as if the next number followed. So the place that the damaged entry's length names is now tried before any search.
That left such readings too slow if the damage was in the header.

**Fix.** No guess is passed over any more, and none is expensive. A CRC is linear, so the checksum of any stretch follows from those of the file up to its two ends (`PrefixChecksums`). One pass over the file and two small reads for each guess verify them all.

**Test.** `CopyFileTest.theSearchPastADamagedArrayOfSmallNumbersEnds`. Its two cases of such readings behind a damaged header failed with the first fix.

**Cost.** A search past a damaged header takes time in step with the size of such an array, 0.15 to 0.3 s for each megabyte in the test. So behind one of the largest size it can still miss its call on a slow machine. [The retry then gets its result](each-retry-began-another-search.md).
