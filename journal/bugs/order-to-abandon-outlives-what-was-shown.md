# `lost abandon` gave up more than was shown if the last node went away after the order

Id: F15, N8. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for [S14](damaged-file-is-given-up-whole.md). It was what was left of that bug and of [F21](abandoning-dropped-a-file-whose-node-paused.md).

## How it showed

A file had one copy left, with one damaged block, which is past the fault model. The operator was shown that damage, and ran `lost abandon`. Before the sound blocks had been copied, the node with that copy went away for over a minute, as in a reboot.
Then the whole file was lost, with no new question, and the node's return did not bring it back. The tester lost all 20,000 rows, in two runs of two.

## The cause

The shard's record said only that the file was given up. What was left was worked out when the copy began, by [a rule](abandoning-deleted-files-that-could-be-read.md) that passed over any node which had been silent for the whole wait by then.

## The fix

**A node is passed over only if it was silent for the whole wait when the order was given, and still is.**

As the order is submitted, storage records which of the nodes that hold the named files are silent (`SharedStorage.acceptLoss`, `GivenUpNodes`). It uses the catalog's counters, one for each such node, so no format and no message changes.
A node that answers by the time of a later order is taken back. The copy of a sorted file, of runs or of a log waits for every other node, and says which.

If that node is gone for good, the operator gives the order again. So whatever holds up a shard stays in `lost list`, which files of runs that had been given up did not. Repeating a command with its `--token` is no new order, and gives up nothing more.

## The tests

`AbandonDamagedLogTest.soundBlocksAreKeptThoughTheirLastNodeIsAwayForLongAfterTheOrder` has a sorted file and a file of runs, and `SalvageTest.aNodeThatFallsSilentAfterTheOrderIsWaitedForThoughAnEarlierOrderGaveItUp` a log. All three were seen to fail without the fix.
`anotherOrderGivesUpThatNodeToo` shows the way out. That a log stays listed while its salvage waits has no test.

## What it cost

- If a node goes away for good between the order and the copy, the shard stays offline until the order is given again. So does one whose order was given to an older build, and not yet carried out.
- An order takes up to three more calls of the catalog for each node that is concerned, and the catalog keeps a counter for each node that was ever given up.

## A second order (N8)

At first it was the node that was given up. So a second order, which named another lost file on a node that had gone silent since, also ended the first order's wait for it, even if it was cancelled.
Now there is a counter for each copy. `SalvageTest.anOrderForAnotherFileGivesUpNoMoreOfThisLog` was seen to fail without that. An order makes up to three calls for each lost copy, 64 segments at a time, and the catalog keeps those counters.

After the copy of a sorted file, storage is asked again what is left. If there is more, the open fails and is repeated. That costs a second search of the copies. `ReturningDiskTest` was seen to fail without it.

The salvage of a log or of runs notes which nodes are silent before it looks (`SharedStorage.silentNodes`). If one of them is back when the log's remains are about to be recorded, or when a shard has copied its runs, it begins again.
That costs two calls to the catalog for each log or shard. To search the copies again, as for a sorted file, would have made each of thousands of shards wait for a dead node's timeout. Both cases of `AbandonLostTest.nothingIsGivenUpOnADiskThatReturnsDuringTheSalvage`, on storage in memory, were seen to fail without it.
At first only that storage answered the question, so the fix did nothing in a real cluster. An independent tester saw that by reading (BK20). `SalvageTest.whoeverSalvagesLearnsOf…` asks the file service, and failed until then.

A disk that returns after that last look is too late. Some look must be the last, and until the catalog hears a node, it cannot be told from one that is gone.
