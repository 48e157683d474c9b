# A server that is cut off with all copies of its log goes on after `lost abandon`

Id: N11. Status: open.

Found by: an independent review of [stale reads](suspended-server-reads-stale.md).

## How it shows

A server, the three file nodes of its open segment and some clients are cut off from all else for over a minute. An operator abandons the log without switching that server off, as the manual demands.
The server still acknowledges writes and answers reads, while its shards open elsewhere. `SalvageTest.aWriterThatIsCutOffWithAllOfItsCopiesStopsOnceItsLogIsGivenUp` shows it for the log, and is expected to fail.

## The cause

A fence works by reaching a copy, and this one reaches none.

## Why it stays open

Inside the cut, all looks just as if the catalog and the coordinators had died, in which case the server is meant to go on. Outside, all looks as if the three disks were destroyed, in which case the operator must be able to go on.
The only cure is a lease: every log would stop a minute after the catalog did, and the promise would rest on clocks. That was not built.

A milder lease was designed, and not tried: after 30 s without the catalog, a writer goes on only while the file nodes that it cannot reach are too few to acknowledge a write. It would miss a cut that leaves one rack outside, to which an operator adds nodes.
