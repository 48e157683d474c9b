# A keeper on an empty disk denied that a spare had been entered

Id: CO6. Status: fixed.

Found by: an independent test of the new seals at `67a9cd19`, on real processes.

## What a user saw

A log entered its spare while the catalog and one keeper were dead. After a power cut, one rack came back with empty disks, before the others. 100 of 200 acknowledged rows were gone, though two sound disks had them.

## Cause

[The fix of ST4](empty-spare-blocks-the-fence.md) believed any two keepers. One had rightly missed the note, and the other had lost it with its disk. A missing copy also passed for an empty one. The model had let only the copy's disk go bad, so it found nothing.

## Fix

Every keeper must deny the note, one copy must really have been found, and nobody may recall an acknowledged length. The model now lets two keepers lose their notes.

To take keepers out again would have brought ST4 back. To have a keeper vouch for the age of its disk would catch an empty one, but not an old one.

A spare can still be cut off if the only copy in reach is on an old disk, and every node that had its note or its length has lost that too. That is K34, where the released build would have waited for a second copy.

## Tests

`UnusedSparesTest.aSpareThatWasEnteredWithoutTheCatalogIsNotTakenForEmptyEither` has a case with two keepers that forget, which was seen to fail without the fix.

## Cost

If a keeper is away as well as two of the spare's nodes, the fence waits, as it did at `67bf8071`.
