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

That left a loss within the fault model. On five file nodes a spare has two keepers, so "all but one" was a single disk. If it and the one copy in reach were old, acknowledged entries were cut off, though no file need have had two bad copies.
So the note must now also be as durable as an entry: on two disks, in two racks and zones if there are three. The model draws the number of keepers and their racks, and finds the former rule as `TELL_ONE_RACK`. What is left takes [several old disks](../../docs/using/fault-model.md#several-old-disks) among the note's own copies.

To ask for a durable note alone would let a writer go on with the catalog and two of four keepers dead. It would no longer outlast two bad disks (`TELL_HALF_OF_THE_KEEPERS`), so that writer waits.

## Tests

`UnusedSparesTest.aSpareThatWasEnteredWithoutTheCatalogIsNotTakenForEmptyEither` has a case with two keepers that forget, which was seen to fail without the fix. `nothingIsAcknowledgedOnTheStrengthOfANoteOnOneDisk` found 5 entries of 6 without the second part.

## Cost

If a keeper is away as well as two of the spare's nodes, the fence waits, as it did at `67bf8071`. A writer whose live keepers are one node, or all in one rack, needs the catalog to enter the spare. On five file nodes, that is so whenever it leaves a dead node.

## Why such a writer waits (ST10)

Take three file nodes, and let a writer go on with A and B while C and the catalog are away. Then the power fails, A stays down, and B comes back old. B, C and the catalog are now just as after a plain power cut with A down, in which the spare was never entered.
So the fence must either cut acknowledged entries off, or wait for A after every such power cut. The writer's wait takes two faults and loses nothing, so it is the least of the three. The same holds wherever the note would rest on one disk.
