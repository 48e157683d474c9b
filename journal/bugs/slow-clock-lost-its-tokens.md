# A gateway whose clock was slow had its idempotency tokens forgotten

Id: GW17. Status: fixed.

Found by: an independent test of the clients at `2e3b458a`, as a lead.

**How it showed.** In a simulation, a delete with a token and no `start_time` went through a client whose clock was an hour slow. Another client wrote the row, and the shard was flushed. The retry removed that write.

**Cause.** The token was remembered by the gateway's stamp, which looked over half an hour old. [The note of a client's lag](slow-clock-lost-its-outcomes.md) is lost when a shard reopens, and is not made on a quiet shard, so no reopening was needed.

**Fix.** Such a token is logged and remembered with the cluster's time, if that is later. It is still looked up with the gateway's stamp: with the present time, the gateway's own retry of a forgotten change would pass for new.
A token with a `start_time` keeps that, since its retry is refused once it is forgotten.

**Test.** Both cases of `SlowClocksTokenTest` were seen to fail without the fix.

**Cost.** None. No format changed.
