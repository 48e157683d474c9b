# One ping halted any node

Id: X1. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** Every node passes on pings and carries tunnels for callers who cannot reach some other node, and the lowest role may ask for both.
The hunt's reproduction `RelayTarget` named `/x:1` as the target, and ten nodes of ten halted.

**Cause.** For that host gRPC throws a `NullPointerException`. The relay's thread caught other kinds, and a node halts on any exception that leaves a thread.

**Fix.** Every thread that works for one ping, tunnel or search is now started by `PeerPaths.start`, which lets no `RuntimeException` out, and each ends its own call in a `finally`.
We read the other threads that a caller's bytes reach. Blocking handlers, the console, the gateway's calls, reads of the map and the file node's disk threads catch already, and Netty's and gRPC's own threads do not halt a node.
On a server, `Reads` and `WriteHandler` catch for each item.

A caller could also take all 256 of a relay's places, and keep them. Pings and tunnels now have 256 each, and when they are full the caller who has the most makes way (`RelayThreads`).

**Tests.** `PeerPathsTest.aTargetThatIsNoAddressFailsOnlyTheCallThatNamedIt` was seen to fail without the fix. `RelayThreadsTest` shows the sharing.
`drill hostile` has two more attacks. `relay-targets` sends pings and tunnels to every node. `every-method` calls every method of every role's port, with random fields where the method only looks,
and otherwise with a request that is cut short, since a valid order from a node's certificate would be obeyed. The drill has a gateway only with `--gateway`; `HostileCallerTest` attacks that further. `RelayTarget` now holds.

**Cost.** None.

## Attempts to break it

An independent reviewer read the relay, and the threads that a server, a gateway and the reads of the map start for a call, and found no request that ends one. Nothing more was run.
On a server the catches are around each item and around the gathering of a group's answers, and not around the whole task. The code between them only counts sizes and builds the reply.
An unforeseen exception in a write still ends the process, on purpose, since the change may be half made.

Two more were closed later. An exception in building a server's reply now fails only that call (`CallRunnerTest.aBugInBuildingTheReplyFailsOnlyItsCallAndGivesItsMemoryBack`).
And `GrpcNetwork.call` still threw for an address such as `/x:1`, at whichever thread had called it; it now returns a call that has failed (`GrpcNetworkTest.aCallThatCannotBeSentFailsAndDoesNotThrow`).
Both tests were seen to fail without the fixes.
