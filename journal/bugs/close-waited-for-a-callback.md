# The client's `close` waited for a callback, and pinned callbacks stopped every client

Id: CL7, CL8. Status: fixed.

Found by: an independent test of the client at `67bf8071`, on real processes.

## What a user saw

`close` never returned if one read's callback waited for another read. Callbacks that blocked in a class's initializer stopped all callbacks and all news of maps in the process, and filled the heap.

## Cause

`close` ran callbacks on its own thread, in turn, where no other thread could help. Callbacks and the work on maps ran on virtual threads, none of which can begin while pinned ones hold every carrier.

## Fix

`close` queues its completions like any others, and waits until each future is done, but not for its callbacks. While a virtual thread for callbacks has yet to begin, further help comes on platform threads. Large updates of maps always use those.

Platform threads for all callbacks were rejected: a program with 100,000 callbacks that block works today, and would run out of threads.

## Tests

`CallbackTest.closingEndsEveryRequestAndWaitsForNoCallback` and `callbacksRunThoughNoVirtualThreadCan` were seen to fail without the fix.

## Cost

A callback may still be running when `close` returns. A process whose carriers are all busy starts more platform threads.
