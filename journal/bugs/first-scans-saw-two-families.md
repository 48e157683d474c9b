# Two first scans of a pinned handle saw different families of one name

Id: none. Status: fixed.

Found by: an independent test of clients at version 9, by reading.

**How it showed.** Two scans were sent on a pinned handle before either had an answer. If a family was dropped and made again between the two answers, both succeeded, one with each family.

**Cause.** A first get or write is refused with the table's families, and sent again. A first scan is answered, and brings them along. `TablePin` took the first answer's families, and checked only the table of later answers.

**Fix.** A read that went without a token, and found other families than the handle has learned since, is sent again with the handle's. The server then refuses it only if it selects one that has gone.

**Test.** `ScannerTest.twoFirstScansOfOnePinnedHandleKeepToTheSameFamilies` was seen to fail without the fix.

**Cost.** One more round trip for such a read.
