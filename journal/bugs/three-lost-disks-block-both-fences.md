# After a power cut that destroys three disks, no coordinator may take over

Ids: TL3. Status: open.

Found by: [a test of the twin log](../runs/twin-log-and-giving-up.md).

## How it showed

After a power cut in which three file nodes stayed away, neither the coordinators' log nor its twin could be fenced, though the segments in use shared no node. A coordinator took over once empty nodes had been started under those names.

## Cause

After a power cut no copy is a witness, so a seal needs two copies of every open segment, spares included, or an answer from all three. A log's spares lie on both sides of the cluster. To believe a lone copy [would be unsafe with an old disk](../decisions/twin-log.md).

## A cure, not yet tried

Keep each log's spares on its own side.

Test: none yet.
