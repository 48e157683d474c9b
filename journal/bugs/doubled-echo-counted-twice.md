# A doubled echo passed for a new sign of life

Id: RD6. Status: fixed.

Found by: an independent test of the guards at `67bf8071`, as a lead from reading. A test then showed it.

## What a user saw

A late copy of an echo could hide a lost rack from the quick verdict, so that it was found by its silence of 2 s.

## Cause

A probe stayed in its slot after its echo had come.

## Fix

The first echo takes it out.

## Tests

`ProbesTest.aDoubledEchoCountsOnce` failed without the fix.

## Cost

None.
