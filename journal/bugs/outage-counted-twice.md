# An outage counted twice in a table that came back

Ids: BK11. Status: fixed in part.

Found by: an independent test of backups at `67bf8071`.

## How it showed

A table went by backups to another cluster and back. Its cells then expired later by twice the first cluster's outage, and by one more with each round trip.

## Cause

A restore left out the restoring cluster's steps only among the last cluster's own, and only if they were exactly equal.

## Fix

Each inherited step is shortened by what a step of the restoring cluster makes up for. That also covers a backup that was made while a step was under way. `--max-age` then goes by the restoring cluster's steps, or it would hide what the backup showed.

The plain union of the two was proposed, and is not safe. A step that ends earlier also stops counting earlier, so a cell would expire early. Where two clusters were off together and the restoring one came back first, their outages therefore still add up.
`InheritedStepsTest.anOutageThatTwoClustersSharedCountsOnce` finds expiry 179 s late after 100 s, and is expected to fail.

Cost: not measured.

Test: `InheritedStepsTest`, seen to fail without the fix.
