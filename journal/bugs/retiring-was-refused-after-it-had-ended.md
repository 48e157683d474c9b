# Retiring was refused after it had ended

Id: F17. Status: fixed.

Found by: the independent check of the promises, in `disks` with seed 125876940.

## How it showed

Two file nodes had retired, and two others were down for a moment. `file-node retire`, given again to watch as its help advises, failed with "add some first". Nothing was lost, but the answer was false.

## The cause

The catalog asked whether enough nodes would be left, even when every named node was leaving already.

## The fix

It asks that only if the command would change something.

## The test

`RetirementTest.aRetirementThatHasBegunIsNotRefusedLaterForWantOfNodes`.

## What it cost

Nothing.
