# A coordinator behind a slow link stayed, and gave every shard to its own machine

Id: C71. Status: fixed.

Found by: a tester of the core, with real processes and a link that delays every packet.

**How it showed.** Three machines each had a server and a coordinator. The link of the active coordinator's machine took a second or more there and back, and lost nothing. A server on another machine then restarted.
The slow machine's server got every shard, and a table with a limit on age was offline for over 80 s, beside two healthy standbys. In the simulation, two machines needed no restart for that.

**Cause.** A coordinator gives way when it cannot call *most* of the live servers. The restarted server was still joining, and did not count. Of the other two it could call one, on its own machine, and half was enough.

**Fix.** Half is no longer enough if the coordinator's own log is slow too, and a server that it used to reach is heard but cannot be called (`EvictionRules.suspectsOwnLink`).
Its successor does not count servers that it has never reached, so this does not go back and forth. We ask for the slow log so that a firewall before half of the servers causes no takeover, which would put off their eviction.

**Tests.** `SlowLinkTest.aStandbyTakesOverThoughHalfOfTheLiveServersAreOnThatMachine` runs the real nodes in virtual time. Without the fix each of its cases had a write with no answer for 60 s; with it the longest wait was 26 s.
Three cases of `SlowCoordinatorTest.oneThatCannotCallHalfOfTheServersGivesWayIfItsOwnLogIsSlowToo` failed without it too.

The tester's script gave outages of 5 to 28 s in five runs of six, though in some of them another rule replaced the coordinator first. The sixth, at 500 ms each way, had 74 s. That belongs to [what is left](slow-link-keeps-shards-on-its-machine.md).

**Cost.** At first there was a needless takeover if storage was slow for everybody while half of the servers could not be called, which was [C82](needless-takeover-put-off-an-eviction.md). No format or message changed.
