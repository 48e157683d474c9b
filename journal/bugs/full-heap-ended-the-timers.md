# An application's full heap ended the thread of timers

Id: CL15. Status: fixed.

Found by: an independent test of the client at `67bf8071`, on real processes.

## What a user saw

After the heap had been full for a moment, no request of any client in the process timed out or was retried again.

## Cause

The handler that kept the thread alive logged the error, which needs memory too. The network's loops had the same flaw.

## Fix

Both run in `EndlessLoop`, which passes over an `OutOfMemoryError` and allocates nothing.

That was half of it. The tester's program held at first, but broke in a closing run at `99824313`, on a busy machine: the thread lived, and one client still timed nothing out. A flag said that its next alarm was set, and that alarm had been lost.
Two such flags are now a `Reminder`, which sets a new alarm once the old one is half a second overdue, and repeats an action that met the error. Two that said "a thread is at it" are cleared when that thread fails.

## Tests

`TimerQueueTest.aFullHeapDoesNotEndItsThread` and `LostAlarmsTest` were seen to fail without their fixes. The two flags for threads have no test of their own.

## Cost

A look at the clock in each turn.

## What that left

If an alarm is lost or could not even be set, the requests of that moment are retried or end only after the client's next request or answer. `LostAlarmsTest.aFutureWhoseAlarmWasLostEndsByItsTimeout` was an expected failure.
Blocking gets and writes now [have a deadline of their own](errors-of-the-jvm-strand-requests.md). We did not try to repeat the setting until it succeeds, since that would spin inside the router's lock, and so keep the client from freeing memory.

## The cure

A `Reminder` now sets its alarm first and only then relies on it, so one that could not be set is set by the next caller. The router's [watchdog](errors-of-the-jvm-strand-requests.md#the-cure) has two, for its next round and for the first deadline, and each sets the other again.
It repeats a setting until that succeeds, on the thread of timers and under no lock.
`TimerQueue` could lose an action without a word, since a skip list's removal allocates after it has taken effect. It now runs an action first, and removes it afterwards. We found that by reading, and it has no test of its own.
