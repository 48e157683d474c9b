# A catalog member that missed `catalog add` did not vote for the new members

Id: ST8. Status: fixed.

Found by: an independent test of the file service at `67bf8071`.

## How it showed

A catalog grew from three to five while one member was cut off. The other two old members crashed, and the three that ran elected no leader.

## The cause

Ratis refuses a candidate that is not among the members that the voter knows (`VoteContext.checkConf`), and only a leader would have told it of them.

## The fix

A member that is asked for its vote by such a stranger, whose log is ahead of its own, copies that log as one does that has fallen behind a leader. That is safe, since a log which is ahead has every committed entry of ours, and the term and the spent vote are kept.
A newcomer that does not yet know itself to be a member does the same.

`ResizeTest.aMemberThatMissedTheGrowthElectsALeaderWithTheNewOnes` was seen to fail without the fix. It costs such a member one copy of the catalog.
