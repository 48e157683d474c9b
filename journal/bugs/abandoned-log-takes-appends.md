# A server that is cut off with all copies of its log goes on after `lost abandon`

Id: N11. Status: fixed, for a writer whose monotonic clock runs.

Found by: an independent review of [stale reads](suspended-server-reads-stale.md).

## How it shows

A server, the three file nodes of its open segment and some clients are cut off from all else for over a minute. An operator abandons the log without switching that server off, as the manual demands.
The server still acknowledges writes and answers reads, while its shards open elsewhere. `CutOffWriterTest` shows it for the log.

## The cause

A fence works by reaching a copy, and this one reaches none.

## Why no cure is whole

Inside the cut, all looks just as if the catalog and the coordinators had died, in which case the server is meant to go on. Outside, all looks as if the three disks were destroyed, in which case the operator must be able to go on.
The only cure is a lease: every log would stop a minute after the catalog did, and the promise would rest on clocks. That was not built.

## The first fix

A milder lease (`WriterLease`): after 30 s without the catalog, a log takes appends and confirms reads only while the live file nodes that it cannot reach are too few to acknowledge a write. Then nobody outside can open its shards. Nodes are given up only after a minute's silence, so it has stopped by then.
A test with nine nodes was seen to fail without it, and another guards the other side.

## What it cost

If the catalog is away for over 30 s, and file nodes in two racks fail meanwhile, every log stops until the catalog is back. (At first one of those racks was enough.) With fewer than three racks, any two nodes are enough. While the catalog is away, each client of the file service pings every file node every 5 s.

That breaks no promise, since service is promised only with a majority of the catalog, and the fault model names the case. `LapsedLeaseTest` shows the stop, and that the catalog's return alone ends it within 60 s, with nothing lost.

## What that left

Nothing tied the two sides together. The salvage relied on repair's wait being longer than the lease, which `repair set --wait` or doubled timeouts undid. And if too few file nodes were outside, the lease never lapsed, and an operator could add new ones.

An independent study proposed to wait two leases, and to refuse unless nodes that predate the cut could store a write. Writing that down as `lease.pml` showed that it is not enough, since the lease was renewed by anybody who answered:

- A writer that reaches the other file nodes, but not the catalog, was renewed for ever. So was one that reaches only the catalog.
- A lapse was only a pause. An idle writer that reached those nodes again was renewed, and wrote on to copies whose tokens nobody had destroyed.

## The second fix

`LeaseExpiry` runs when a salvage has destroyed no token. It marks the log, raises a counter in the catalog, tells file nodes of it, and waits for two leases. Both pass the counter on, and renew no lease whose writer has not looked its logs up since. Only the catalog revives a lapsed lease, since file nodes forget at a restart.
If the nodes that were told could not store a write, the order is refused, and `--server-is-off` lets the operator vouch instead. A node that says "missing" counts as a destroyed token only if it is the one that the writer knew, and no namesake on a new disk.

| how to know that a node predates the cut | verdict |
|---|---|
| It was alive before the log's nodes were declared dead | Not built. If the catalog has no leader during the cut, new nodes register two seconds *before* that verdict |
| The era in the segment's id | Not built. It needs no new field, but eras last so long that a young cluster would always be refused |
| The nodes of the log's spares | Not built. The first attempt at a fence seals those, and the names are gone by the time of the order |
| **The version of the writer's list of nodes, in the segment** | Chosen. Beside it the catalog keeps the version since which each node has been alive at its address. It rests on no timing, and errs only towards refusal |

| how a writer that reaches others learns of the mark | verdict |
|---|---|
| Each looks its log up every 5 s | Not built. That is 120 calls a second at 600 servers, with replies of up to 20 KB, for an event that may never come |
| Nodes that hear the catalog renew nobody | Not built. It needs a bound on how recently, on both sides |
| **A counter in replies that are sent anyway** | Chosen. Each writer makes one call for each log that is given up in this way |

**Tests.** The model has six planted mistakes, one for each rule. `CutOffWriterTest` has five kinds of cut with a wait of 2 s, and both refusals. `AbandonCutOffServerTest` has a whole store. The wait, the nodes' counter, the rule on a lapse and that on new nodes were each taken out, and a case failed for each.
With the catalog's rule taken out, the writer that reaches the catalog still stopped, probably because it tries to register a spare in place of its dead nodes. So only the model shows the need for that rule, and we kept it, since nothing promises that attempt.
Our first draft of the test with added nodes was wrong: a reply that the catalog was holding at the cut told the writer of them, so it stopped though the order was refused.

**Cost.** Such an order takes 60 s more. It needs the option if nearly all other file nodes have been down since the segment began, or if that was before version 11. The store does not use the fact that a server of the same name has joined since, because that may be a replacement.

**What is left.** A lease needs a clock. A machine that is suspended behind the cut, and hides that from its monotonic clock, serves for up to 30 s after it wakes. The manual says so.
