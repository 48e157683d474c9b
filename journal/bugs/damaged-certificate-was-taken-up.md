# A damaged certificate was taken up as a renewal

Id: RD5. Status: fixed.

Found by: an independent test of the guards at `67bf8071`, as a lead from reading. A test then showed it.

## What a user saw

A node took up a certificate with one wrong letter, after which every other node would refuse it.

## Cause

A renewal was checked by the issuer's name, and not by its signature.

## Fix

Each signature of the chain is verified. A renewal that is not yet valid waits too, while the old certificate serves. Both raise the alert for credentials.

A certificate that an outside authority has soundly issued without the name `refloat-node` was still taken up, until [RD22](renewal-lacked-the-nodes-name.md).

## Tests

`TypedCredentialsTest.aRenewalWithOneWrongLetterIsNotTakenUp` failed without the fix. The start of validity has no test.

## Cost

One or two signatures at each start and renewal.
