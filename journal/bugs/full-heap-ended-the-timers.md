# An application's full heap ended the thread of timers

Id: CL15. Status: fixed.

Found by: an independent test of the client at `67bf8071`, on real processes.

## What a user saw

After the heap had been full for a moment, no request of any client in the process timed out or was retried again.

## Cause

The handler that kept the thread alive logged the error, which needs memory too. The network's loops had the same flaw.

## Fix

Both run in `EndlessLoop`, which passes over an `OutOfMemoryError` and allocates nothing.

## Tests

`TimerQueueTest.aFullHeapDoesNotEndItsThread` was seen to fail without the fix.

## Cost

None. The one action that met the error is still lost.
