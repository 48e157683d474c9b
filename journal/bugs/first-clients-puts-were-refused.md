# Two kinds of put of the first client were refused

Id: UP4, UP9. Status: fixed.

Found by: an independent test of upgrades at `67bf8071`, on real processes.

## What a user saw

`putInPlace` and `putPicked` of `eca08f7b`'s client failed with "this client is too new", and so did its `import`. Two constructors of records were gone too.

## Cause

Two flags of `Put` were replaced by an enum, and servers refuse fields that they do not know. The records had gained components.

## Fix

The flags are declared again, and mean what the enum does. No manual or example of `eca08f7b` showed the constructors, so they get an upgrade step in the changelog and no code.

## Tests

`WriteTest.theFirstClientsFlagsForAPutInPlaceAndAPickedPutAreServed` sends the old bytes, and was seen to fail without the fix.

## Cost

A program that calls one of those constructors must be changed, and the tester's program for UP9 still fails.
