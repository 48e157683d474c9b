# Zones

## The problem

The code knew only racks. With twelve racks in three zones, three copies on three racks could all lie in one zone. The advice was to name each zone as one rack.
That hides real racks from the detector, and while a zone is away it puts two of three copies wherever they fall within one.

## How a node says where it is

| option | verdict |
|---|---|
| A field `zone` beside every `rack` | Not built. It changes the catalog's records, the coordinator's changes and snapshot, and five messages, and two zones could still each have an `r1` |
| **The rack's full name is `ZONE/RACK`**, as in HDFS | Chosen. No command accepted a `/` before, so no old name changes its meaning, nothing stored changes, and every list of racks shows zones too |

## How copies are placed

| option | verdict |
|---|---|
| Use the zone wherever the rack was used | Not built. One zone would be one rack, and two zones would give only two racks |
| **Two levels**: as many zones as are up, then as many racks | Chosen. `Topology` and `Spread` say it once for writers, copysets, repair, balancing and retirement. With no zones all is one zone, and the rules are the old ones |

Zones count only while every live file node has one. Otherwise the first rack to be restarted with a zone would be the only way to reach two, and would get a copy of everything.

A log's spares avoid a whole zone. On three zones those are narrow, so a writer must claim one from the catalog before it uses it, [as on three racks](../bugs/unused-spares-blocked-the-fence.md).
That is what lets a log be fenced when a zone stays down and every other file node restarts.

## What `status` judges

The catalog's members, the coordinators, the servers' share, the number of file nodes, and the room on the other disks (`ZoneWarnings`). It does not judge the servers' processors or memory, which it cannot see.

## Tests

`ZonesTest` has placement, a zone's loss and return, a fence after a restart of all the rest, two zones lost, and retirement.
