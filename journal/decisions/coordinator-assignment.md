# Who opens and closes shards

**Problem.** A split, a move and a recovery may all want something of one shard at once, and any server may die at
any step. If each procedure sends its own commands, each must handle every death, and they must wait for each other.

## What we chose

A procedure only records a **goal** for the shard, and waits. One machine (`AssignmentDriver`) compares goal and phase
after every change, and takes the next step in the same record. Its commands are derived from the state, so a
successor resends them without remembering anything; and an answer counts only while its order is still the shard's own.
No operation has code for a death, except two that prefer to give up: a merge, rather than keep a healthy shard
closed while its neighbour is recovered, and a move whose target has gone.

- **A shard's lock is named by its first key, not its id.** A lock on the parent's id would not cover the children
  that a split is still opening, and a second operation could have begun on them.
- **A drop commits first.** Its closes flush nothing, so they could not be rolled back.
- **A create commits last**, with the table hidden until every shard serves, so a deadline can undo it.

## The dead owner's lease

No clock survives a coordinator, so the state says only that a shard has a former lease, and how long it is. The
coordinator that fenced the log counts from the fence; a successor counts from when it first looks.

For a shard that reopens, the heir does the waiting (`serve_after_millis`), while it replays. For one that is split,
merged or dropped we first meant to pass the lease on to the children. Instead such a shard is not *at rest* until
the lease has ended, and `apply` refuses to replace it before. That costs up to one lease, only when a server dies
in the middle of an operation; and it also covers a table that is dropped and made again under its name.

## Could the tests fail?

Stand-in servers check at each open that the shard has every acknowledged edit once, and that no other server, taken
to be a zombie with a fresh lease, may still answer. All of the first 97 simulation tests passed on their first run,
which proved little. So we planted bugs, one at a time, and ran the 102 that there were by then.

| planted | tests that failed |
|---|---|
| the heir does not wait for the lease | 70 |
| a closed shard does not wait for it | 4 |
| a split's children get no pieces of log | 1 |
| a split's children take no references to files | 27 |
| a failed command counts as done | 7 |
| flushed edits are split and replayed again | 16 |
| the sweep ignores current epochs | 1 |
| silence counts although most servers are silent | 8 |
| no waiting for servers to gather | 2 |
| a late answer completes a newer order | **0** |
| no grace after a partition | **0** |

The last two each got a new case, which fails with the bug in place. `RandomFaultsTest` passed 600 seeds
(`-Drefloat.seeds=600`).

One test was itself wrong. Under the crash harness a log was split before any waiting step could run, so no step ever
saw a shard being recovered, and the merge test complained that no death had rolled it back. A split now takes a moment there.
