# A refusal's advice to confirm could not be followed with a token

Id: OP15, N58. Status: fixed.

Found by: an independent test of the operator's tools at `67bf8071`, on real processes.

## What a user saw

`table alter --token T` said to confirm with `--yes`. That was then refused, since the token had been used for a different request.

## Cause

A refusal uses up its token, so that no late copy of the request can run. The advice left that out.

## Fix

The advice asks for a new token. To derive a second token for the unconfirmed request was rejected: an alteration that needs no confirming would then run twice if it were repeated with `--yes`.

## Tests

`StoreCommandsTest.theAdviceToConfirmAnAlterationWorksWithTokens` was seen to fail without the fix.

## Cost

None.
