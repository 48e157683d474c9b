# Refused requests used up the room for tokens

Id: PC16. Status: fixed.

Found by: an independent test of procedures at `67bf8071`, on real processes.

## What a user saw

After 350,000 requests to create a table that existed, no operation was accepted, by the code for a day.

## Cause

A refusal's token is kept, so that a late copy cannot succeed. Nothing limited their share.

## Fix

Once half of the room is taken, a request that would be refused is turned away as overload, with the reason in its message, and takes no token. Its effect is then unknown, as it must be.

Forgetting old refusals, or refusing without a record, would let a copy run after its caller was told that it never would.

## Tests

`BookkeepingTest.refusalsLeaveRoomForTheTokensOfOtherRequests` was seen to fail without the fix.

## Cost

Past half of the room for tokens, a request that would be refused fails as `OVERLOADED`.
