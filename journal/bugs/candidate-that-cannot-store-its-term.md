# A member of the catalog that cannot store its term never stands again

Ids: AM1. Status: open.

Found by: a reading of Ratis 3.3.0 against the code at `4aec7cd4`.

## How it showed

In a small program with five members, the leader was stopped while the others could not write `raft-meta` for 5 or 8 s. All four were stuck within 4 s, and there was no leader 70 s later. A restart of one member brought a leader in about a second. It was not run on a whole cluster.

## Cause

If a candidate cannot store its term, Ratis's `LeaderElection` logs that and ends. The member stays a candidate, with no timer. `RatisInstance.requireSound` notices only a Ratis that has stopped, closed its log or lost a thread. RATIS-2645 changes this, but is not in 3.3.1.

## A cure, not yet tried

Fail `requireSound` when a candidate has asked for no vote for several election timeouts, so that the member rejoins.

Test: none yet.
