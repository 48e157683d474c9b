# Data that could be read was called lost

Id: F5. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

## How it showed

With one very slow disk and one restart, logs were called lost although every entry could be read. So was a file whose three nodes were retiring, and had been silent for some seconds.
That verdict pages a human, and is all that guards `lost abandon`.

## The cause

After a restart all three copies of a segment are in doubt. Repair always tried the first, and counted failures for the segment, so three timeouts of one node condemned two that were never asked.
And a dead node that is retiring is rightly replaced at once, but the same test decided what was lost.

## The fix

Doubtful copies take turns. A node counts towards a loss only if it has itself answered that it has no good copy and can get none, or has been dead for the whole wait, retiring or not. A timeout never counts.
Two twins are cured with it. An *open* segment was called lost whenever two of its nodes were gone and a seal had failed for any reason; now every live copy must answer, and what they say must be too little.
And a node that mends its copy now also reads its own good parts, so two copies that are damaged in different places make a whole one. That last has no test of its own.

`FalseLossTest` shows the rest. Four of its five cases failed with the old repair. The hunt's reproduction `FalseLoss` holds, in both of its forms.

## What it cost

A fetch that finds no source now fails with `DATA_LOSS`, where it said `UNAVAILABLE`. A live node that never answers, and whose disk passes its probe, keeps a real loss from being named until it is stopped.

## Attempts to break it

An independent reviewer read it against timeouts, restarts and a change of leader, and found no false verdict there. But a file on three disks that had become read-only was still called lost; [that is cured](dead-disk-never-repaired.md).
