# A server that was suspended returned cells that had expired

Id: S11. Status: fixed.

Found by: the simulation's wide run, with seed 37.

**How it showed.** A server's machine was suspended, and woke before it had been replaced. Until its next heartbeat was answered, it returned cells that had expired while it slept. In the simulation it inherited a shard, and returned a cell that the last owner had already hidden.

**Cause.** A server carries the cluster's time on by its monotonic clock, which stands still while it is suspended. [Confirming reads](suspended-server-reads-stale.md) proves that it still owns its shards, but does not tell it the time.

**Fix.** Every command that opens a shard carries the cluster's time, and a server that is behind catches up first. That left its own shards. So now [witnesses confirm the time](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap) before each request to a table with a limit on age.

**Tests.** In `RunningTimeTest`, `aServerThatWasSuspended…`, three tests, each seen to fail without its part of the fix.

[What it cost](../decisions/cluster-time.md#what-it-cost) is told with the design. Tables without a limit on age do not ask, so until that next heartbeat their timestamps can still be too low by the length of the stop. That hides and reorders nothing.
