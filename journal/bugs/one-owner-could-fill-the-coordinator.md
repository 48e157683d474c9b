# One owner could fill the coordinator

Status: fixed.

**How it showed.** Grants let teams submit operations, and every bound on those was the whole cluster's. One table of 10,000 shards a server left no room for anybody's next.
A script that repeated a refused operation would fill the room for tokens, which are kept for a day, and the admin's `revoke` would then be refused too.

**Options.**

| | |
|---|---|
| A limit that an operator sets, as HBase's namespaces have | It protects nobody until it is set, and the rules need a new field. It can still be added |
| Judging only on arrival | Operations that arrive together each see the same room |
| A fixed tenth of each room, judged on arrival and in every step that adds | Chosen. A tenth of the shards is 1,000 a server, where the main job's whole cluster has 400. An admin's operation is not bound, so no team is stuck |

**Fix.** A step knows its submitter, and `OwnerShare` adds up what has a name that the owner owns. `OwnerPace` allows it 1,000 live operations, and one a second after a burst of 10,000. Owners get none of the second half of the room for tokens.
An attachment is let past the 1,000, or a job with that many staged loads could end none.

**Test.** `OwnerShareTest`, seen to fail. The share of snapshots depends on the heap, and has no test.

**What is left.** A new coordinator counts operations afresh. Ten owners together can fill a room. Splits and alterations that run at once are judged apart, and a backup's shards only once it is copied. Automatic splits are bound only by a limit on space.
