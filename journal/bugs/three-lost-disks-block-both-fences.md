# After a power cut that destroys three disks, no coordinator may take over

Ids: TL3. Status: open.

Found by: [a test of the twin log](../runs/twin-log-and-giving-up.md).

## How it showed

After a power cut in which three file nodes stayed away, neither the coordinators' log nor its twin could be fenced, though the segments in use shared no node. A coordinator took over once empty nodes had been started under those names.

## Cause

After a power cut no copy is a witness, so a seal needs two copies of every open segment, spares included, or an answer from all three. A log's spares lie on both sides of the cluster. To believe a lone copy [would be unsafe with an old disk](../decisions/twin-log.md).

## A cure, not yet tried

Keep each log's spares on its own side. That does not help where three disks hold two copies of each log's segment in use, which is [F3](log-on-two-copies-needs-both.md)'s doubt about a restarted disk. In the simulation at version 13, the loss of just the log's own three disks blocked nothing in eight runs with 6 to 12 file nodes.

Test: `AbsentFileNodesTest` destroys three of five disks, among them two of each log's three, and is expected to fail.
