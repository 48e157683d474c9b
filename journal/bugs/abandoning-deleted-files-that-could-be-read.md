# `lost abandon` deleted files that servers were reading

Id: F22. Status: fixed.

Found by: a tester of the storage's fixes, with real processes.

## How it showed

Three file nodes could be called, but could not call out. After a minute their files were [called lost](catalog-gave-up-every-node.md), while scans still read every row from them. `lost abandon` then left 0 of 1,000 rows. No disk was damaged.

## The cause

Whoever looked for what was left of a lost file or log asked only the nodes that the catalog called alive. No answers meant that nothing was left.

## The fix

One rule, in one place (`SegmentSalvage.of`), for sorted files, runs and logs: **a byte is given up only if each node that is listed for it has just answered without it, or has been silent for the whole wait and still is.**

1. Every listed node is asked, whatever the catalog thinks of it, even one whose disk counts as dead.
2. Only after the answers is the catalog asked whether those that gave none have been silent for the whole wait, and whether the copies are still listed where they were.
3. If not, all is tried again, from the question whether the file is lost at all. The operation waits meanwhile.

Since then the rule has become stricter: [the node must have been silent when the order was given](order-to-abandon-outlives-what-was-shown.md).

The same rule cures [the node that stood still for a moment](abandoning-dropped-a-file-whose-node-paused.md).
A twin: a node that is known to have a whole copy which is no longer listed was forgotten after two seconds of silence. It now has the whole wait too.

## The tests

`SalvageTest.nodesThatOnlyTheCatalogCannotReachGiveAllThatTheyHave` has a file, a sealed log and an open one, and was seen to fail without the fix. The twin has no test of its own.

## What it cost

For each lost file or segment, a machine that is switched off is waited for one call's timeout, 3 s, or twice that for a log's open segment. A dead disk that hangs takes the longer timeout of a read of the whole copy.
The list of what is lost also names the silent nodes.

## What is not covered

- The rule is applied as the copy of the remains begins. A disk that returns later, even during the copy, is too late.
- Only the catalog counts silence. If it has no path to a node for the whole wait, and the node then also fails to answer whoever makes the copy, that node counts as silent.
- A copy that is no longer listed counts only once the catalog's leader has seen it in that node's inventory.
