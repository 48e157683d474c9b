# A scanner's position passed an unread page, and a timeout could jam it

Id: BC3, BC4, CN22. Status: fixed.

Found by: an independent test of the fix of [CN4](scanner-misjudged-who-had-a-page.md) at `279dffef`, on real processes.

## What a user saw

A scan that was begun again from `position()` after a timeout lacked a page (BC3). With `orTimeout` near the time of a page, 84 of 11,440 scanners failed with `ABORTED` for good (BC4).

## Cause

`position()` counted a page as handed over once its future was done, though the scanner still owed its rows. And a timeout marked a stage as given up before it knew whether it had won the race with the page.

## Fix

The position is the start of the oldest unread page that has rows. The page and the timeout compete for one flag, and a timeout that loses takes its marks back.

## Tests

`ScannerTest.thePositionPassesNoPageThatNobodyHasRead` and `OfferedPageTest`, both seen to fail.

## Cost

A callback that asks for the position before it looks at its rows gets the start of its own page, and so would repeat that page on a new scan.

## What the first fix missed

An independent test at `99824313` found two more gaps (CN22). A stage that had taken over an unread page and was then given up left the position after that page. And the position ignored rows that an iterator had fetched but not returned.
A page's start now moves back with the rows that it takes over, and an iterator's position is its next row. The two tests of `ScannerTest` that begin at `thePositionStaysBeforeAnUnreadPageThatAStageTookAndGaveUp` were seen to fail.
