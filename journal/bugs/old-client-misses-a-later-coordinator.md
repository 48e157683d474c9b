# A client of release 0.0.10 misses a later coordinator

Ids: OR3. Status: open.

Found by: an independent test of upgrades at `4aec7cd4`.

## How it showed

A program of release 0.0.10 listed the coordinators 1 and 2. After finalizing, 3 replaced 1, and 2 was restarted and stood by. A server was drained. Half of the program's next batch failed after 70 s, though no shard was offline. Before finalizing it held.

## Cause

That client asks only its own list. A standby used to take over for a caller that could not find the active coordinator, but `FailoverMonitor.mayBeUnfound` does so only if no server reports to that one. From version 11 every server learns of it and reports.

## A cure, not yet tried

Let a listed standby pass on the calls of a caller that cannot learn, or take over for it.

Test: `ReplacedCoordinatorTest` hides the named coordinators from today's client in the simulation, and its read times out. It is expected to fail.
