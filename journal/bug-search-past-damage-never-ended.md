# The search past a damaged entry took hours

Id: F20. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for K36.

**How it showed.** One byte of a 2 MB array of small numbers rotted in all three copies of a log. `lost abandon` did not end, and kept every file node busy.

**Cause.** To find the next sound entry, a file node verifies whatever looks like a header. In such an array every eighth byte does, and claims half a megabyte: 125 GB in all. Ordinary reads of one damaged copy use the same search.

**Fix.** After 128 MB of guesses, only those are verified that a neighbour bears out: the damaged entry's length points there, the next number follows, or the file ends with it.

A second tester broke that with readings that vary little, which often look as if the next number followed. So the place that the damaged entry's length names is now tried before any search.

**Test.** `CopyFileTest.theSearchPastADamagedArrayOfSmallNumbersEnds`.

**Cost.** Behind such an array, a single entry is missed if the header before it is damaged and no sound header follows it. If the damage is in a header, a value that looks like a chain of entries, as such readings do, can still make the search too slow for its call.
