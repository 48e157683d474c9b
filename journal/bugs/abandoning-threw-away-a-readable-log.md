# `lost abandon` threw away a log that live disks still had

Id: F2. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

## How it showed

One machine was lost, and another file node restarted. A dead server's log could not be fenced, and was called lost. The operator gave it up, as the manual says, and all 100 acknowledged rows were gone, though each was on two live disks.

## The cause

What blocked the fence was [a spare that had never been used](unused-spares-blocked-the-fence.md). That is cured, but any open segment can still be lost with its disks. And for one segment that could not be sealed,
`AbandonLost` gave the server's shards no part of the log at all.

## The fix

The operation has a new step, which has storage *salvage* such a log (`SharedStorage.salvageLog`). That fences it as usual, but ends each lost segment where its longest live copy ends, or as empty if it has none.
Every live node that has a copy must answer, so a slow one costs time and no entry. The shards then get the log's tail up to the first entry that nobody has. Two twins are cured with it:

- If a disk returned and the log was fenced between the command and its commit, its whole tail was cut.
- A lost segment that was already sealed was given up from its first entry, though a damaged copy still has the entries before the damage.

`AbandonUnfencedLogTest` runs the whole store with a log of which one copy answers. With the old `AbandonLost` all three rows were gone, and now all are there. `SalvageTest` has the file service's part.
The hunt's reproduction `AbandonGoodLog` holds, but only because its log can now be fenced. `AbandonDamagedLogTest` runs the second twin in the whole store. The first has no test of its own.

## What it cost, and what is still given up

Entries *after* a gap were still given up, even if a live disk had them, and so was the tail that follows lost runs. That has [been cured since](some-losses-cost-more-than-was-lost.md).
A node that counted as dead was not asked, [as it now is](abandoning-deleted-files-that-could-be-read.md).
The operation waits while a live node does not answer; stop that node to go on without it. `lost list` does not say how much would be kept. The procedure has one more step. On HDFS nothing changes.

## Attempts to break it

An independent reviewer read the salvage against a change of the catalog's leader, a disk that returns, and a lost segment before the tail, and found no further loss. The reviewer also rotted one entry in all three copies of a dead server's log.
The write before it was kept. The write after it, which was whole on live disks, was not, and the manual did not say so plainly. That case is now `AbandonDamagedLogTest`.
