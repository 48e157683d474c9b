# A drop through a gateway was begun after its call had ended

Id: CN11, BC2, CN18, CN19, CN23. Status: fixed in part. The rest is stated in the manual, not fixed.

Found by: an independent test of the clients at `2e3b458a`, on real processes.

## What a user saw

A `DropRowRange` ended `DEADLINE_EXCEEDED` while the coordinator was paused. It ran when that resumed, and deleted a row that had been acknowledged meanwhile. So did a drop that waited behind another operation while its gateway was killed.

## Cause

[The fix of GW1](gateway-drop-ran-after-its-deadline.md) sent a relative deadline, which began when the coordinator read it. Its cancellation needed both an id and a living gateway.

## Fix

A gateway's operation is *attended*. The gateway first asks the coordinator for its time, and dates the submission by that, less the round trip. The coordinator takes the time under way off the deadline. It also cancels the operation once nobody has asked about it at five looks, a second apart.

We rejected the gateway's wall clock as the date, since it may be wrong. A cancellation by token would race with the stale submission.

A caller whose connection breaks could still be overtaken within those 5 s, until [the commit was made to ask](#asking-at-the-commit).

At first attendance was only in memory, and an independent test at `279dffef` lost a row by restarting the coordinator (BC2). It is now a flag of the stored submission. A successor begins the looks again, and commits no such operation until somebody has asked about it.

An independent test at `99824313` lost a row in two more ways. Any question counted, so `op wait` kept a dead gateway's drop alive (CN19). Only one that says that it attends does now, and under TLS only from an admin or a node.
And a gateway whose caller had left tried to cancel for just 5 s, and went on asking (CN18). It now stops asking at once, and repeats the cancellation until a coordinator has answered.
The coordinator also stored the flag below version 10, where `67bf8071` takes it for that of an urgent operation (CN23). It now refuses such a submission.

## Tests

`AttendedOperationsTest`. Two of its cases were seen to fail with the call that gateways made before, and the two with a takeover without their parts of the fix. So were those of CN18, CN19 and CN23.

## Cost

One more call for each change to a table, and one a second while it waits. A gateway that pauses for 5 s has its waiting operations rolled back. It needs cluster version 10.

## Asking at the commit

Fewer looks would only shorten the 5 s. So an attended operation that is ready to commit now answers its gateway's held question, and waits for two more. The first may have been long on its way, but the second follows the answer to it.
This replaces the successor's own rule. For a drop or a change of families, the gateway asks only while its caller has [lately answered a ping](paused-gateway-sent-a-stale-write.md).

**What is left.** The connection can break after the last ping, and before the commit is in the log and known to the servers. No further question closes that, since one of them is always the last. A proxy that ends HTTP/2 answers pings for a caller that has left.

**Tests.** `norDoesOneCommitWhoseTurnComesJustAfterThat` was seen to fail without the fix. `aDropWhoseCommitIsOnItsWayToTheLogCompletesAndCanBeUndoneWithEveryWrite` asserts the bound of what is left.

**Cost.** Two more round trips for each change to a table. If a gateway or its caller falls silent just as a range's shards are closed for a drop, they stay closed for up to 5 s, and the drop is rolled back.
