# A bulk load was stored under limits that had been raised

Ids: SN6, RC2, DA8, PC8. Status: fixed.

Found by: four independent tests, and a review, at `67bf8071`.

## How it showed

A load began once the table showed a raised limit, but before the shard's server had heard of it. It completed with one version of five, or with none of its old cells.

## Cause

The coordinator judged the load by the schema with which it began. The server marked the cells by its own schema, which was older, so the former limit applied to them.

## Fix

A file is written by the load's schema, which the server fetches anyway. That also lets a load use a family that has only just been added. Refusing until the server has heard would have worked too, but makes the load wait. The fix costs nothing.

Test: `ChangedLimitsTest.aLoadGoesByARaiseOfWhichItsServerHasNotHeard`, seen to fail without the fix.

PC8's program holds up the second round of a raise. There is now only one, so an independent checker's copy holds up that one until the load's files are written, and demands the same 100 rows.
It found all 100 at `31b2607a`, and none in that build with this fix undone. It cannot show the bug at `67bf8071`, which refuses a load that begins in the first of its two rounds.
