# A task of a load timed out while it waited for its turn

Ids: CN3. Status: fixed.

Found by: an independent test of clients at `67bf8071`.

## How it showed

On a slow link, the 17th task of a bulk load failed with "no server could write a file".

## Cause

A server writes 16 such files at once. It refused the next as unavailable, and the client counted that towards its timeout.

## Fix

The server answers `busy`, and the client then begins its timeout afresh. The wait ends, since a file that gets no chunk is given up. A queue at the server would hold each caller's first chunk in memory, and would still have to answer within the call's time. Older clients are refused as before.

Cost: two fields in the protocol. Turns are in no particular order.

Test: `BulkLoadTest.tasksWaitTheirTurnsAtABusyServerForLongerThanTheClientsTimeout`, seen to fail without the fix.
