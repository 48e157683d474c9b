# Procedures: what a step is

Decided by reasoning; none of the rejected options was built.

## A step looks and returns

A step must wait without a thread, survive a restart, and read from top to bottom.

| option | trouble |
|---|---|
| Blocking code, replayed from its history after a restart | Reads best, but a snapshot cannot hold a stack, so an old procedure pins its history |
| A state enum and a switch, with callbacks for answers | Recovery is a second path, and nothing makes a step have an undo |
| **A list of functions of the state, each run again until it says done** | Chosen. A change made before the last run must be guarded; the crash harness catches one that is not |

Restart is then no special case: every live step just runs once more, which sends its effects again. A wake-up cannot
be lost, because looking and going to sleep are one turn of one thread, and the sleep is registered before the step's
own changes are applied.

A step's changes are only noted, and applied when it returns, so one that throws leaves no trace. A transaction's are
applied at once, because placing 16,000 shards has to see its own choices.

## When applying a change throws

The state is then half changed and matches no log. Logging the changes that did apply would keep the process up, but
would trust that the failed one touched nothing. Instead the process drops the record, logs that the procedure is at
fault, steps down and reads its state afresh. The procedure rolls back or, past its commit point, rests for ten
minutes between tries. So such a bug costs a takeover every ten minutes until it is fixed, rather than a loop.

## Children

A child is a whole procedure with its own commit point; one that completed is made up for by the undo of the step that
spawned it. Rolling back a whole tree, as HBase does, would need undos for steps past a child's commit.

A child may lock only what its parent holds. The coordinator first wanted more (lock the table, find the shard, then
lock that), which is holding while waiting. Instead a lock set is a function of the state, asked for again when it is
granted; if it differs, the procedure queues for the new set and keeps its age.

## Locks

Locking a part takes a *shared* lock on the whole. Textbook intention locks would make "table shared, shard
exclusive" conflict with itself, so that two splits of one table could not run together.

All queues have one order (urgent first, then age), which rules out deadlock. The first plan was to count, for each
waiter, the queues that had admitted it. But then one urgent request has to take back the admission of 10,000 waiters.
Now a waiter is parked at one resource that blocks it, and `LockingTest` shows each of 10,000 asked for its locks twice.

## Time

Deadlines and retention use a clock that is carried in the log and runs only while some process is active. With the
wall clock, a jump or an outage would roll back everything that was live.

## The limit on tokens

A coordinator remembers one token for each 768 bytes of its heap. Past half of that, requests that it would refuse fail as overloaded, and past all of it every new one does.
