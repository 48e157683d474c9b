# Repair deleted the last good copy of a file

Id: F4. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

## How it showed

A file node was off for a while, and its copy of a file was made elsewhere. Then the three listed disks were lost. The operator started the node that was off, as the manual says, and repair deleted its copy.

## The cause

A copy that the catalog did not list counted as surplus once three listed *nodes* were alive, whether or not they had the file. And an unlisted copy was never used as a source.

## The fix

The mender, which knows what is in doubt, now decides what is surplus. A copy may go only if three listed nodes have each had an inventory since they last started, and none of their copies is suspect.
Any other unlisted copy stays, and is remembered as a *stray*. A stray is the last source for every repair. If no listed copy is sound, the stray is verified and listed, and the file is not called lost before its node has answered.

`LastCopyTest` shows it, with the node returning after the empty disks, together with them, and in place of three nodes that never return. All three cases failed with the old repair.
The hunt's reproduction `LastCopyDeleted` holds, but that depends on timing and proves little.

## What it cost

A node that returns may keep its surplus for half a minute longer, and the leader holds the ids of such copies meanwhile. No format changed. Three listed copies that have rotted unseen still count as sound.

## Attempts to break it

An independent reviewer read it for a way to list a stale or short stray, and found none. A segment has one writer and is never changed, so an old copy can only be a prefix. And a stray is listed only after its node has verified and synced every frame up to the sealed length.
