# An old gateway's drop committed after its death

Id: OR1, OR6. Status: fixed.

Found by: an independent test of upgrades at `4aec7cd4`, on real processes.

## What a user saw

A gateway of the previous release was restarted after `upgrade finalize`. Its `DropRowRange` waited behind a hold, the gateway was killed, and the truncation later removed a row that had been written since (OR1). The same gateway refused every write with a token as "starting" (OR6).

## Cause

A gateway learns the cluster's version from the coordinator's status, and ignores one that its build lacks. It then acts as at its oldest version, which does not attend operations. Only servers' replies were clamped, by the client.

## Fix

Released gateways cannot change, so the coordinator's status names no version past the newest in the caller's `refloat-versions` header. That serves every release, today's included, so the gateway needs no clamp of its own.
Refusing an unattended drop from such a gateway was the other way, but the coordinator cannot tell it from an old program's, which may rightly submit and leave.

## Cost

`refloat status` of an old release sees the same clamped version, so it does not warn of nodes that are too old for the cluster but no older than itself. `upgrade status` is not clamped.

## Tests

`OlderGatewayTest`, seen to fail without the fix.
