# Retries through a gateway starved a busy row's other writers

Id: BG1. Status: fixed.

Found by: an independent test of the fix of N22 at `66d06c97`, on real processes. No release had it.

## What a user saw

Twenty retries a second on one row took four other writers from 698 puts in 4 s to 15. Their timeouts made more retries, which outlasted the pause that began them.

## Cause

[The fix of N22](paused-gateway-sent-a-stale-write.md) had a retry turn away every earlier write to its row, and those came again with answers that were already too old.

## Fix

A retry turns away only changes that put the same values into the same columns, as its first attempt did. Changes that rest on a gateway's read still share their row, since two attempts may have read different things.

## Tests

`RetriedRowsTest.aRetriedPutKeepsOutNoPutOfAnotherValue` failed without the fix.

## Cost

A server hashes the values of each write from a gateway.
