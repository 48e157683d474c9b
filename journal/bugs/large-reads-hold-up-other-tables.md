# One table's backlog of large reads held up other tables

Id: S7. Status: fixed.

Found by: chaos, with `--extras`.

**How it showed.** `drill chaos --minutes 0.05 --seed 1637267998 --extras large-values` failed with "large-values held up another table", for 15 to 29 s, on four cores of a very busy machine.
In it, 150 readers on a slow link ask for a value of 3 MB.

**Causes.** Three were found, by reading and from one server's metrics and threads.

1. The number of slots for reads that wait shrinks when reads turn out to be large. A table could then hold more slots than there were, and no other table got one until it had drained.
   A table now counts as holding half of them at most (`FairQueue`).
2. A read that waited to become a large one kept what it held of the memory for small reads. It now gives that back first.
3. Large reads got their memory in the order in which they came. Tables now take turns (`MemoryBudget`).

**Tests.** `FairQueueTest.aTableThatHoldsTooManySlotsAfterAResizeShutsNoOtherOut`, `CostlyReadTest.aLargeReadThatWaitsHoldsNoneOfTheMemoryOfSmallOnes` and
`SchedulingTest.aLargeReadDoesNotWaitOutAnotherTablesBacklogOfLargeReads`. All three were seen to fail, in one run with the three fixes taken out.

**Rerun.** The drill still failed with only the second and third cured. With all three it passed, in one run. An earlier run that was disturbed by a dump of its threads may have passed too, so one run is weak evidence.

**Cost.** A large read fetches its index blocks again after its wait. For a while after the slots shrink, up to half of the new number may run on top of the old.

## Attempts to break it

An independent reviewer read the new order of waiters for deadlock and starvation, and found neither: work that holds memory still goes first, and the oldest of it may still overdraw.
`BusyWideRowTest` has three parties wait for a small budget on real threads. The simulation passed 150 fresh seeds with these fixes.

## A test that passed by its seed

`SchedulingTest`'s case passed at only 3 of 12 seeds, and we took that for unfairness. It was not. At every seed the quiet read was answered after 1,200 or 1,201 ms, whether the backlog was 1, 40 or 400 reads: two slow confirmations, and no wait for memory.

The test made each read hold its memory by slowing its confirmation. But since reads [ask ahead](../decisions/confirming-reads.md), the whole backlog shares one round with the quiet read, and then drains in no virtual time. So it counted the order in which the simulated network delivered 40 replies of one instant.

It now slows each read's fetch of its own value, with the same limit of under six reads. Four go first at each of 24 seeds. With the tables' turns taken out of `MemoryBudget` 19 do, and it fails.
