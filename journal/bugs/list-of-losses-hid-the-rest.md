# Lost files beyond the first 10,000 could stay out of reach

Id: F42. Status: fixed.

Found by: a tester of the operator's tools, as a lead, and the developer, by reading. It was not run with that many files.

**How it would show.** `refloat lost list` names at most 10,000 files. It gave the true total, and said only "among others". `lost abandon --all` gave up just those that were listed, and did not say so.
A shard that also needed one of the others stayed offline, so its files stayed at the head of the list, and repeating the command named them again. Nothing more was lost.

**The fix.** What has been given up is listed last, so each order reaches further. Both commands say when the list was cut short, and what to do.

**The tests.** `AbandonLostTest.whatIsGivenUpAndWaitsForAnotherLostFileIsListedAfterThat` shows the order with two files, and failed without the fix. `LossListingTest` has the message.

**What it cost.** One more pass over the shards' files when losses are listed.
