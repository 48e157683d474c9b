# Servers miss a coordinator that is added at cluster version 10

Ids: OR4. Status: open.

Found by: an independent test of upgrades at `4aec7cd4`.

## How it showed

Every node ran the new build, at version 10. Machine 3 replaced machine 1, and the coordinator of machine 2 was restarted. The new coordinator took over. Machine 2's server was evicted, and was still out 85 s later. Half of a running program's batch timed out. No command had warned.

## Cause

`Coordinator.locate` names no other coordinator before `LEARNED_COORDINATORS`, even to callers of this build. The new coordinator keeps the lead, since its own machine's server reports to it. Finalizing is refused while a file node is silent, so a rack that dies amid an upgrade has to be replaced at version 10.

## A cure, not yet tried

Name the coordinators at version 10 too, and keep the old meaning of `without_servers` for older clients.

Test: `ReplacedCoordinatorTest` shows the eviction in the simulation. It is expected to fail.
