# A server that was suspended returns cells that have expired

Id: S11. Status: open.

## What a user sees

If a server's machine is suspended and wakes before it has been replaced, its time is behind by that long until its next heartbeat is answered. That takes a quarter of a second, or longer while no coordinator runs.
Meanwhile it returns cells that expired while it slept, and picks timestamps that are too low by as much. Drain a server before you suspend its machine.

## Cause

A server carries the cluster's time on by its monotonic clock, which stands still while it is suspended. [Confirming reads](bug-suspended-server-reads-stale.md) proves that it still owns its shards, but does not tell it the time.

## What was done

The simulation's wide run with seed 37 showed a worse form. A server that had just woken inherited a shard, and returned a cell that the last owner had already hidden.
Every command that opens a shard now carries the cluster's time (`CommandRequest.now_micros`), and a server that is over 20 ms behind it catches up first (`ServerClock.catchUp`).
`RunningTimeTest.aServerThatWasSuspendedDoesNotBringBackWhatExpiredOnAnother` was seen to fail without that. The cost is one more field in the protocol.

## What is left

A server's own shards, and one whose command was sent before the server was suspended, or by a coordinator that had no time yet. The cure is to bring the time of another machine with each confirmation. File nodes do not keep the cluster's time, and HDFS cannot, so that was not built.
`RunningTimeTest.aServerThatWasSuspendedHidesWhatExpiredMeanwhile` shows it, and is expected to fail.
