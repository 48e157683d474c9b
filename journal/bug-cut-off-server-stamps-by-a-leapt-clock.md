# A server that is cut off while both of its clocks leap stamps cells in the future

Id: C43. Status: open.

Found by: a tester, with real processes, who attacked the fix for C28.

## What a user sees

Both clocks of a server's machine leap ahead while it reaches the coordinator, but no other server and no file node. A table with no limit on age then gets timestamps that far ahead, even after the wall clock is put right.
A later put that a client stamped stays hidden. Delete such cells and write them again.

## What is known

It showed in 2 runs of 4, with a leap of two hours. By reading it came with [the fix for C28](bug-first-waker-stamped-plain-tables-in-the-past.md), after which a server trusts its wall clock within a gap that nobody has settled. The coordinator is not asked to settle it, and asking it is the cure that is left to try.
We kept that fix, since C28 needed only pauses, and this needs a faulty clock and a partition together.

**No test shows it yet.**
