# A stack overflow in a blocking call can stop a network loop for good

Ids: JC1. Status: open.

Found by: an independent test of the Java client at `4aec7cd4`.

## How it showed

A thread recursed with one blocking `get` at each step, and caught the overflow. After at most 52 overflows every later get of that client timed out, also from fresh threads. In two runs of six a new client failed too, and in two the blocking call never returned.

## Cause

A lone blocking caller runs the event loop on its own stack (`CallerLoop.runUntil`). The JVM puts off an overflow until a `ReentrantLock` has been taken, and `runWhile` takes its lock before its `try`. Netty's locks on its pools of buffers are kept in the same way, and all clients of a process share those.

## A cure, not yet tried

Never run Netty on an application's stack, or lend the loop only after a probe has shown ample room. To move the lock into the `try` would not free Netty's.

Test: none yet.
