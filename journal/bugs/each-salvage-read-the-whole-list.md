# With thousands of lost files, shards stayed offline for minutes after `lost abandon`

Id: F55. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for [F42](list-of-losses-hid-the-rest.md).

**How it showed.** 10,500 files were lost, which is far past the fault model. Three minutes after they had been given up, 3,319 of 3,500 shards were still offline, with nothing to copy. It was seen once, on three cores.

**The cause.** To learn whether its one file is lost, each salvage fetched up to 10,000 entries of the catalog's list of losses. So the work grew with the square of their number.

**The fix.** It fetches 32 entries at a time, from just before its file's name, and stops once it is past that.

**The test.** `LostSegmentsTest.aSalvageReadsTheListOfLossesAsFarAsItsOwnFileAndLittleFurther` counts the entries, and was seen to fail without the fix. The tester's run takes 20 minutes and was not repeated, so how soon those shards now open has not been measured.

**What it cost.** More than one call, if over 32 lost names sort between the file's name without its last character and the name itself.
