# A raise of a limit on age deleted cells as it completed

Ids: DA2. Status: fixed.

Found by: an independent test of the data path at `67bf8071`.

## How it showed

A limit of 10 s was raised to a day, and the coordinator died just after the commit. Two rows were read 30 s later. Both vanished when the next coordinator completed the alteration. A hung server of another shard had the same effect.

## Cause

Each server stopped applying the old limit when it heard. But the recorded end was the time of the first round that all servers answered, and the old limit was then applied to all that lay between.

## Fix

The record that changes the schema also ends the old limit, at the coordinator's confirmed time. Servers get the final schema at once. What a slower one has hidden meanwhile stays hidden by its horizons.

| option | verdict |
|---|---|
| Apply the old limit until its end is known | Consistent, but cells go on expiring for a whole outage, while the table shows the new limit |
| Have servers report when they heard | A server that dies forgets it |
| End it at the last recorded time | That is seconds old, so cells that had expired unread would return |
| **End it at the present time, in the commit** | Chosen. It uses two changes that every build knows, so it needs no new version |

Servers still accept a limit that is ending, since a coordinator of an older build sends such limits.

Cost: a raise does not commit while the cluster's time is undecided, as just after a takeover.

Test: `ChangedLimitsTest.aRaiseThatIsHeldUpDeletesNothingAsItCompletes`, seen to fail without the fix.
