# A newcomer that could not catch up blocked every change of members

Id: AS13. Status: fixed.

Found by: a review of what the code assumes of its libraries, at `67bf8071`.

## How it showed

The command failed after 30 s, but its change stayed pending for as long as the new member ran, and every other was refused.

## The cause

Ratis gives up only if a newcomer falls silent, and we counted any answer.

## The fix

A newcomer's answers no longer count once it has accepted nothing for 8 s, so Ratis gives the change up. The command's error says that a change may still be made while its members get on.

`ResizeTest.aNewcomerThatAnswersButCannotCatchUpHoldsUpNoLaterChange` was seen to fail without the fix, which has no known cost.
