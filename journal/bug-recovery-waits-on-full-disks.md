# On full disks, a recovery that must write files waits for room

Id: K13. Status: open.

## What a user sees

If a server dies while the disks are full, and its unsplit log is larger than the memory that the other servers have left, some of its shards stay offline. Their heirs log "there is no room for sorted/...".
Nothing is lost, and they come back once space is freed or a server is added. With the shipped options a log is split ahead and stays short, so this needs `--split-ahead-kb=0`, or storage too slow to keep up.

## Cause

An heir replays a dead server's edits into memory, and writes what does not fit to files before it serves. Full disks refuse those files.

## What was done

A replay got half of the free memory at most, so it wrote files long before it had to. When storage is full it now gets all that is free, and up to a quarter more than the limit on memory tables, since no puts need
memory then. It also waits for other replays to end, rather than write a file (`MemoryGauge.promiseWithoutSpilling`). The cost is that such an heir may refuse deletes until it can flush.

`RecoveryTest.onFullDisksALogThatJustFitsInTheHeirsMemoryIsRecovered` was seen to fail without that. The hunt's reproduction, `FullDisksStopRecovery`, now holds (one run).

## What is left

Edits that fit neither in memory nor on disk can be served only from the dead log itself, which has no index. That was not built.
`RecoveryTest.onFullDisksALogThatIsLargerThanTheHeirsMemoryIsRecovered` shows it, and is expected to fail.

## Attempts to break it

An independent reviewer read the change to the memory for replays, and found nothing. It was not tried on real full disks again.
