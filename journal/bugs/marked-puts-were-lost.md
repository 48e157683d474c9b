# Marking a slow writer's puts lost some of them

Ids: BT1, BT2. Status: fixed, by undoing `5a0a98f9`. No release had it.

Found by: an independent test of that change, on real processes.

## What was tried

[PC11](slow-writer-holds-up-a-later-limit.md) makes cells expire late in a slow writer's rows. So we gave each put from such a clock a bit in its tag, and let a limit on age spare only those.
A column's versions then no longer expire from the bottom up, and the limit on versions must say what an expired one counts for.

| it counts as | verdict |
|---|---|
| Nothing | A marked put that it had hidden comes back |
| A version | A later put with a lower timestamp is acknowledged and never seen |
| A version, but only against marked puts, and only under the limits in which it expired | Built. A test against a model found that our first draft dropped a later put in 211 of 1,000 seeds, and none after that was mended |

## How it showed

With no fault, an acknowledged put vanished when a limit on age was removed for the second time (BT1, four runs of four). Another vanished under a limit of 30 days, in a clone that had been made with none (BT2, four of six).

## Cause

The third rule needs to know under which limits a version expired. But the coordinator joins former limits that later ones supersede, and a clone's former limit can end before a read's horizon. Both were harmless until then, and the model had neither.

## Fix

We undid the change. Each find had a cure, but those would have been the fourth and fifth losses mended in a mechanism whose only gain was that some cells expire on time.

## Tests

`LaggingWritersTest.aSlowWritersPutOutlastsLimitsThatComeAndGo…` is BT1, and failed with the change. BT2 has no test of its own.

## Cost

What was left of PC11 is open again.
