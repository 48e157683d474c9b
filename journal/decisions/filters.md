# Filters in the servers

**The problem.** A dashboard asks for one host of 200 by a pattern on the key. Only a gateway could do that, by fetching every row and dropping 199 in 200: 84 ms, where all 200 took 102 and HBase took 17.
A count of rows fetched every value, and a predicate with a pattern depended on the whole row (G6).

## Where a filter runs

| option | why or why not |
|---|---|
| Send Bigtable's tree of filters to the servers | Conditions, offsets and interleaves need a whole row in memory, and multiply cells. A row could no longer be cut into pieces, and nothing in a tree says where to seek |
| Filters as classes that users load, as in HBase | Users' code in a server that must come back in half a second |
| **A flat selection, applied in a fixed order as the cursor passes** | Each part is a test or a seek, needs no memory, and goes on across pieces. A gateway passes on as much of a chain as has the same meaning |

A gateway still applies its whole filter to what comes back, so its planner need only never ask for too little. `PushdownTest` checks that on 60,000 random trees, with and without the new filters.
Patterns are compiled and matched by one module, `filter`, in both places. A gateway has to keep its own few lines for counts and intervals, since those may stand anywhere in a tree.

## Seeks

Ranges and masks answer two questions: the first wanted key from here on, and the end of the wanted keys below here. One loop asks the first going up and the second going down.
It also asks at the end of a shard, so a scan never visits the shards in a gap.

A pattern is given a mask by `RegexHead`, which reads its start for as long as each part is one byte wide. `^cpu#.{10}#host17` then costs two seeks for each hour, however many hosts there are.
An automaton could give the next key for any pattern, as Lucene's does. But RE2/J does not expose its program, and a deterministic one can be exponentially large.

## Limits

A pattern's steps are counted as moves of the read's cursors. No new mechanism was needed: a costly one leaves the network's thread or the shard's lock, yields, ends its page, and stops at its deadline.
It is compiled by the read that uses it and charged to that read's memory, so a batch of 100,000 gets cannot hold 100,000 programs.

## Smaller choices

- **The count of cells travels in the cut's position.** The client subtracts columns itself between pieces. Doing that for each family too would have been a second copy of the rule.
- **A limit for each family** exists because Bigtable orders families by name, and we by age. The first n of each family hold the first n in either order.
- **Values are tested after versions are counted**, so that a condition on the newest value is not met by an older one. With all versions the other meaning can be had.
- **`--key-regex` searches**, as grep and HBase's comparator do, and its dot matches a newline: binary keys have that byte, and a dot that missed it would drop one row in 256. Gateways keep Bigtable's meaning.
- **Old servers** refuse any field that they do not know. A gateway that sent new ones in the middle of an upgrade would fail reads that worked, so it waits until it has heard that version 7 is active.

## Tests

The shard's `ModelTest` draws every filter, forward, in reverse and a cell to a page. It found one mistake before the work was in: a row that was cut just as a family reached its limit lost its later families.
The drills' model draws them too, and `getAll`, through splits, moves and faults. `KeyMaskTest` tries every small mask against every small key. `RegexFuzz` and `ByteRegexTest` require that no seek passes a match.
