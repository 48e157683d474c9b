# A cut between all file nodes and the catalog stopped all writes

Id: X11. Status: fixed.

Found by: a tester of reads and writes under faults, with real processes.

## How it showed

Packets between the five file nodes and the five catalog members were dropped, as by one firewall rule between two subnets. The catalog took every file node for dead, no flush succeeded, and after 20 to 30 s every shard refused writes until the cut was healed.
Nothing was lost. Every server reached both sides, and [could have relayed](../decisions/relay.md).

## The cause

A node looked for a relay only among the peers that it had called itself. A file node calls only catalog members and other file nodes, so it had none across this cut.

## The fix

A server's calls now say where it listens, and each node remembers three such callers (`RelayCandidates`). Once a peer has been silent for 3 s, every search for another way asks one of them too.
Only a call that needs a node's role is believed. As before, TLS runs from end to end inside a tunnel.
This did not help [a file node that restarted during the cut](restarted-file-nodes-found-no-relay.md).

## The test

`PeerPathsTest.aNodeWhosePeersAreAllCutOffIsRelayedByOneThatHasCalledIt` was seen to fail without the fix. The tester's case was run again, with a cut of 100 s: no shard refused writes for over 1 s, and `refloat check` found nothing.

## What it cost

One more header on a server's calls. While some peer is silent, as after the loss of a rack, each node that calls it also connects to a few servers. We did not measure that at full size.

Only servers offer themselves. So it does not help if a coordinator is the only node that reaches both sides.
