# One file node without a zone switched zones off

Id: RD43. Status: fixed.

Found by: an independent test of the operator's work at `67bf8071`, as a lead from reading. A test then showed it.

**How it showed.** A thirteenth node joined twelve in three zones, and had no `--zone`. A log then acknowledged writes from a single zone. Only `status` warned. Of 300 new files none lay in one zone, since the copysets were still spread.

**Cause.** Zones counted only while every live node had one, so that the first rack to be given a zone would not get a copy of everything.

**Fix.** They also count once three zones each have as many nodes as lack one. Those are placed as one more zone, but never make the second zone that an acknowledgement needs, since they may stand in the first.

**Tests.** `ZonesTest.norDoesItLetOneZoneAcknowledge` was seen to fail. Two more cases guard placement and the loss of a zone beside such a node.
Our first fix did not call storage full when only one zone and such a node had room, which `soStorageIsFullWhenOnlyItAndOneZoneHaveRoom` showed.

**A bug of the fix.** An independent test lost a zone beside such a node. Five logs then made and discarded 909 copies in 5 s, against 6 without it. A log sought a spare segment in one zone and that node, and then rejected it as not durable. Both steps now count zones alike. `ZonesTest.besideItIdleLogsStopMakingSparesAfterAZoneIsLost` was seen to fail.

**Cost.** A cluster that is being given zones begins to move copies before its last rack has one.

**What is unchanged.** With more nodes that lack a zone, or under three zones, a cluster looks like one that is being given zones, and `status` warns.

**Retiring.** Beside a node without a zone, a retirement was not refused for the sake of zones, since members of every build must apply that command alike. From cluster version 11 it is. Merely to use the usual count of zones would not have done, since that takes such nodes for one more zone, and would let a third zone retire beside them. Only named zones count. The second case of `ZonesTest.aWholeZoneCannotRetire` was seen to fail.
