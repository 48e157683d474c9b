# A snapshot of a very large state cost the coordinator its term

Status: fixed, as far as a benchmark shows. The fleet drill has not been run with a million shards since.

Found by: a run with 2,000 stand-in servers and a million shards, in which the standby took over soon after the tables were made.

## What a user saw

A takeover with no fault. The successor makes a snapshot of its own ten seconds later, and so could lose its term in the same way. Nothing was lost.

## Cause

Our first guess was the creation itself, but that goes in slices of 4,096 shards. It only makes a snapshot due.
A snapshot is made from a second copy of the state. All that its thread allocates survives, so the collector copies all of it, in one pause after another. A standby relieves a coordinator that has been stopped for over half of the last few seconds.

In `ReassignmentBenchmark` with 800,000 shards of eight files each, on four shared cores, `PauseMonitor` reached 54% and then 74% while that copy was built.

## The fix

The snapshot's thread rests for as long as it has worked, after each 0.1 s (`PacedDomain`). The same phase then reached 35%. Building the copy takes twice as long. A restart or a standby is not slowed.
We did not make the standby more patient instead, since the pauses are real, and hold up heartbeats and recoveries too.

Both runs also had a peak near 90% as the snapshot was stored. The first run's log shows two pauses of 4 s. The benchmark keeps logs and snapshots in the same heap, which is probably why, but that was not shown.

## Test

`PacedDomainTest` checks the rests. No test in CI is large enough to show the pauses.
