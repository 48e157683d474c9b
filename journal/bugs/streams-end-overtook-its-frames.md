# The end of a stream overtook the calls that waited on it

Id: AS8. Status: fixed.

Found by: an independent review of assumptions at `67bf8071`, between two real networks.

## What a user saw

Between healthy nodes, 47 of 24,493 calls with answers of 1 MB ended with `INTERNAL: no reply`, and were retried.

## Cause

Requests that come as frames wait in `ServerCallMux` while answers are not taken. gRPC does not know of them, so it told of the stream's end at once, and the server closed it.

## Fix

The end counts only once no frame waits.

## Tests

`CallStreamsTest.callsThatWaitBehindLargeAnswersAreAnsweredThoughTheirStreamIsRetired` was seen to fail without the fix.

## Cost

None.
