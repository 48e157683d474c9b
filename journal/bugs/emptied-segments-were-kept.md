# The coordinator kept the emptied segments of its maps of files

Status: fixed, before any release.

Found by: `MonthsSimulationTest`, in the first full run of the tests after snapshots moved into manifests. It counted at most 167 instances of `HashMap$EntrySet` in the second quarter of its 16 days, and at least 217 in the last.

## What a user would have seen

Little. The growth was bounded, at 512 maps for each coordinator. But a hash table never shrinks, so the tables that a large snapshot had needed stayed after its deletion.

## Cause

`ForkableMap` holds the shared and the pinned files in 256 segments, and makes a `HashMap` for a segment when a path first falls into it. It kept that map after the last path had left. Each day's undo of a drop pinned a few new paths, and so touched a few more segments.

The class's name says nothing of its owner, and the change had added some forty maps. So the heap was dumped on three days, and each instance was traced to the first field of ours that held it:

| Held by | Day 6 | Day 11 | Day 16 |
|---|---|---|---|
| `FileRefCounts.shared` | 20 | 51 | 80 |
| `FileRefCounts.pinned` | 12 | 29 | 44 |

No other holder changed by more than one.

## The fix

A segment is let go with its last entry. Leaving the class out of the census, as bounded, would have hidden every later leak of maps.

## Test

`MonthsSimulationTest.nothingKeepsGrowingInSixteenDays`.

## What the census counted wrongly

After the fix, and alone in its JVM, the test failed again: two classes of `java.lang.invoke` rose by 43 and 100 instances, and then stayed level. A trace of linkage (`-Djava.lang.invoke.MethodHandle.TRACE_METHOD_LINKAGE=true`) showed why.
On day 9 a server first opens a shard early, and compares assignments, which links the `equals` of six records. That happens once in a process, so the verdict depended on which tests had run in it before.
The census now leaves that package out. Lambdas are classes of their own and still count, as do the heap's bytes.
