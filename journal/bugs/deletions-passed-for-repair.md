# An alert took deleted files for repaired ones

Id: CH3. Status: fixed.

Found by: a review of the alerts at `3267f43f`.

## What a user saw

`RefloatUnderReplicated` never paged for a repair that was stuck, so long as compactions went on.

## Cause

The rule took any fall in the count of segments that lack a copy for progress. A deleted file lowers that count too.

## Fix

It also pages if no bytes have been copied.

## Tests

A case of `deploy/alerts-test.yml`, seen to fail with the old rule. Another shows that a repair which gains pages nobody.

## Cost

None.
