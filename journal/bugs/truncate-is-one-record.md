# A truncate or a restore of a very large table is one record

Ids: BK27. Status: open.

Drops and clones [go a slice at a time](../decisions/tables-in-slices.md). A truncate, a range delete and the restore of a snapshot over its table still close, replace and open all of their shards in one record each.

It has not been timed. At 240,000 shards, the drop that removed them in one record [held the coordinator's queries for 4.3 s](../runs/fleet-at-version-12.md#snapshots), and the undo that added them for 3.4 s. A restore does both, and takes an undo snapshot in the same record.

## Why it is not sliced

A drop or a clone works on a hidden table. These work on one that clients see, and must change it at one instant and be able to roll back until then.
A restore could clone under a hidden name and then swap the two tables. That is a new stored change, and needs room for both tables' shards on the servers.

`LargeTableTest.norOfATruncateOrARestore` counts the shards of one record, and is expected to fail.
