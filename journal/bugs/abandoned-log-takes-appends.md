# A server that is cut off with all copies of its log goes on after `lost abandon`

Id: N11. Status: fixed in part.

Found by: an independent review of [stale reads](suspended-server-reads-stale.md).

## How it shows

A server, the three file nodes of its open segment and some clients are cut off from all else for over a minute. An operator abandons the log without switching that server off, as the manual demands.
The server still acknowledges writes and answers reads, while its shards open elsewhere. `SalvageTest.aWriterThatIsCutOffWithAllOfItsCopiesStopsOnceItsLogIsGivenUp` shows it for the log.

## The cause

A fence works by reaching a copy, and this one reaches none.

## Why no cure is whole

Inside the cut, all looks just as if the catalog and the coordinators had died, in which case the server is meant to go on. Outside, all looks as if the three disks were destroyed, in which case the operator must be able to go on.
The only cure is a lease: every log would stop a minute after the catalog did, and the promise would rest on clocks. That was not built.

## The fix

A milder lease (`WriterLease`): after 30 s without the catalog, a log takes appends and confirms reads only while the live file nodes that it cannot reach are too few to acknowledge a write. Then nobody outside can open its shards. Nodes are given up only after a minute's silence, so it has stopped by then.
`SalvageTest.soDoesOneThatLeavesEnoughNodesOutsideForAnotherLog` was seen to fail without it. `aWriterGoesOnForLongWithoutTheCatalogAndOneRack` guards the other side.

## What it cost

If the catalog is away for over 30 s, and file nodes in two racks fail meanwhile, every log stops until the catalog or one of those racks is back. With fewer than three racks, any two nodes are enough. While the catalog is away, each client of the file service pings every file node every 5 s.

That breaks no promise, since service is promised only with a majority of the catalog, and the fault model names the case. `LapsedLeaseTest` shows the stop, and that the catalog's return alone ends it within 60 s, with nothing lost.

## What is left

A cut that leaves too few file nodes outside, to which an operator then adds new ones. The first test has that cut, and is expected to fail. Inside, it is just a dead catalog and a dead rack, which a server must outlast. The lease also grows with the timeouts, and is too long if they are doubled, or if `repair set --wait` is set below it.
`SalvageTest.alsoIfRepairWaitsForLessThanItsLease` has a wait of 2 s, and is expected to fail too.
