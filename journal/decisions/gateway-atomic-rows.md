# The gateway: changing a row atomically by any filter

## The problem

Bigtable's API has three atomic changes that our store could not make. `CheckAndMutateRow` takes any row filter as its predicate, where our condition was one cell's value.
`ReadModifyWriteRow` appends, and answers with the cells that it wrote, timestamps included. And `DeleteFromColumn` takes a range of time, which is how HBase deletes one version.
A lock in the gateway is no answer, since there are several gateways, and native clients beside them.

## Options

| option | |
|---|---|
| Send the filter to the server, and evaluate it under the shard's lock | One round trip and no conflicts. But a caller chooses what a filter costs: a pattern of 50,000 instructions over a value of 10 MB takes hours, during which the shard would take no write. Every server would also carry Bigtable's filter language |
| Give each row a version number, and write if it is unchanged | The store has none, and one would conflict with writes to columns that the predicate never looks at |
| A fourth kind of tombstone, for ranges of time | It changes the format of every file, and the rules by which versions are counted, for a rare request |
| **Read, decide in the gateway, and write on the condition that what was read is unchanged** | Chosen. One small addition to the store serves all three, and native clients too |

Only the last was built. The condition is a selection and a digest of 16 bytes (`RowChange.onlyIfUnchanged`). The shard reads the selection under its lock, as it does for an increment, so the cost there follows the
cells and never the filter. The change takes effect at an instant at which the row looks just as it did to the predicate, so it does not matter if it was changed and changed back.
If the chosen branch has no mutations, the read alone is the answer. To delete a range, the change deletes the column and puts the other versions back.

Since cluster version 11, [deletes by time](deletes-by-time.md) and [appends](appends-and-column-tests.md) of up to 256 KB are one change on a server. This loop is left for predicates and larger appends.

## Conflicts

Such a loop can starve. Three things keep that rare.
- The selection is only what the filter needs (`PushdownPlanner`), so other columns do not conflict. `PushdownTest` checks on 60,000 random filters and rows that the narrower read changes no answer.
- A predicate that only asks whether some cell exists is written with `onlyIfAny`, which no put can upset. Increments do not read first at all.
- One gateway's transactions on a row take turns.

We measured the last, with callers that all append to one row through one gateway, on an eight-core machine (`./dev mvn -pl gateway -am package -Dtest='GatewayCostBenchmark#contend*'`).
Each cell is changes a second and the p99 in milliseconds, from one warm run of 5 s.

| transactions at once on a row | 32 callers | 512 callers | 512, over two gateways |
|---|---|---|---|
| any number | 682, 241 | 190, 7,045 | 217, 6,619 |
| four | 744, 75 | 759, 819 | 656, 1,319 |
| **one** | 679, 60 | 734, 762 | 685, 1,614 |

A first comparison, with 32 callers only, had said the opposite: 141 a second with turns, and 497 without. That slow run shared its machine with a second, idle cluster, and did not repeat, but we did not find its cause.
Without turns every success makes all the others begin again, which shows only with many callers. Four at once gains too little to be worth a constant.

With the condition taken out of the write, all four races in `MutationsTest` fail, so they do test it.

## Timestamps

A gateway's clock is never used. One wrong machine would otherwise write cells that hide every later put, or that expire at once, which [the cluster's time](cluster-time.md) exists to prevent.
So the store gained two small mutations: a put that is certain to be the newest version, and one that only reports a column's newest timestamp among the counters of the outcome.
That way the timestamp is remembered for a retry with no change to the dedup table's format.

We first meant to round the server's timestamps to milliseconds, as Bigtable's are. Rounding down hides a put behind a native one of the same millisecond. Rounding up lets native and gateway writes
push each other ahead by a millisecond each, so a busy shard's time would run away. They stay in microseconds, and [a put at a whole millisecond takes the place of what a server stamped in it](../bugs/put-at-a-shown-timestamp-vanished.md).

## Tables with no family

Google's clients often create a table first and its families afterwards. The coordinator refused a table without a family, though nothing depended on that, and no longer does.
