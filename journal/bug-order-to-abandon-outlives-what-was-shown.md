# `lost abandon` gives up more than was shown if the last node goes away after the order

Id: F15. Status: open.

Found by: a tester, with real processes, who attacked the fix for [S14](bug-damaged-file-is-given-up-whole.md). It is what is left of that bug and of [F21](bug-abandoning-dropped-a-file-whose-node-paused.md).

## What a user sees

A file has one copy left, with one damaged block, which is past the fault model. The operator is shown that damage, and runs `lost abandon`. Before the sound blocks have been copied, the node with that copy goes away for over a minute, as in a reboot.
Then **the whole file is lost**, with no new question, and the node's return does not bring it back. The tester lost all 20,000 rows, in two runs of two.

The copy usually follows within seconds, but it waits while there is no room or no server. So give the order only when there are both, and restart no file node until the operation has completed. To be safe, save the node's folder first.

## The cause

The shard's record says only that the file is given up, and not which of its bytes the operator agreed to lose. What is left is worked out when the copy begins, by [a rule](bug-abandoning-deleted-files-that-could-be-read.md) that passes over a node which has been silent for the whole wait.

## A cure

None was tried. The order could record which nodes were given up when it was given, and the copy could wait for all others until the operator gives a new order. That changes the coordinator's log and the command to open a shard.

## The test

`AbandonDamagedLogTest.soundBlocksAreKeptThoughTheirLastNodeIsAwayForLongAfterTheOrder`, in virtual time, which is expected to fail.
