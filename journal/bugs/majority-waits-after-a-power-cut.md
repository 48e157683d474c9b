# Three of five members of the catalog do not start after a power cut

Ids: RE1. Status: open.

Found by: a recorded check of the promises at `4aec7cd4`.

## How it showed

After a power cut, three racks of five came back. The catalog had no leader for the 75 s that the other two stayed down, and no shard opened. With four racks the table was back in 17 s.

## Cause

A member that has restarted may have an old disk, so `Rejoin.requireEnough` lets it join only once it has heard three of the other four. Each of the three hears two. It is the rule behind [K11](lost-rack-and-restart-stopped-the-catalog.md).

With five members no other rule is safe. If one of the three committed a change with the two that are away, and its disk then went back, they see just what they would see without that change.

## A cure, not yet tried

To bear two absent racks and one old disk takes six members on six racks, or ten on five. `RejoinQuorum` would allow those, but the sizes of a catalog must be odd.

Test: none yet.
