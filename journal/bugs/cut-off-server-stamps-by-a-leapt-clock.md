# A server that is cut off while both of its clocks leap stamps cells in the future

Id: C43. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for C28.

## How it showed

Both clocks of a server's machine leap ahead while it reaches the coordinator, but no other server and no file node. A table with no limit on age then gets timestamps that far ahead, even after the wall clock is put right.
A later put that a client stamped stays hidden.

## Cause

It showed in 2 runs of 4, with a leap of two hours. By reading it came with [the fix for C28](first-waker-stamped-plain-tables-in-the-past.md), after which a server trusts its wall clock within a gap that nobody has settled.

## Fix

The fourth of [the invariants](../decisions/cluster-time.md#four-invariants): a server with an open gap refuses every write. The coordinator's word settles a gap too, so that lasts two or three seconds if one answers.
Only in a cluster that has no second machine does a server that nobody answers still stamp by its wall clock.

## Test

`RunningTimeTest.aServerWhoseClocksLeapWhileItHearsNoOtherStampsNothingInTheFuture`, with a coordinator and without.

**Cost.** After a pause of over 2 s, a server refuses writes for as long as no coordinator, no witness and no file node's clock answers. It still serves reads of tables with no limit on age.

The tester's case was run once more with real processes, and held.
