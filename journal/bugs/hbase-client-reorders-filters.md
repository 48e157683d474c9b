# HBase's filters were applied in another order than HBase's

Id: CN16, GW6, CN24. Status: gone, since [the gateway now refuses that library](../decisions/no-hbase-adapter.md). What follows tells of the time before.

Found by: an independent test of the clients at `2e3b458a`, which compared 132 requests with HBase 2.6.4.

**How it showed.** Ten requests through `bigtable-hbase` 2.15.6 had other answers than in HBase, with no error. The worst was a `checkAndMutate` with a range of time and `ifNotExists`, which was applied although the cell existed.

**Cause and fix.** The library's adapters show what it sends for each. `HBaseFilterRepair` mends single filters, and `MeantRead` the order of a scan's parts.

| request | what is sent | the gateway now |
|---|---|---|
| A check with a range of time | The limit of one version, and then the range | swaps them |
| A check for an empty value, or `ifNotExists` | A check that there is no cell | takes an empty value for none, as HBase does for both |
| A filter on timestamps or values, or a `SingleColumnValueFilter` on any version | The scan's limit on versions, and then the filter | counts versions afterwards, and each cell once if several alternatives pass it |
| `KeyOnlyFilter` before a filter on values | Stripping first | strips last. Within `MUST_PASS_ONE` it cannot, and refuses |
| A pattern | The pattern between two wildcards, with no group | adds a group, in which a dot matches a newline |
| `MultiRowRangeFilter` within `MUST_PASS_ONE` | An alternative that passes all | refuses, unless all alternatives are ranges and prefixes, for which the request's rows are right |
| A family's range of time | Last of all, that family and the range | applies it first, in place of the scan's range, and lets the other named families through |

**Wrong guesses.** [We had held](hbase-client-drops-empty-bounds.md) that a family's range cannot be told from a `FamilyFilter` and a `TimestampsFilter`. But the second has only single milliseconds. It can still be a `BigtableFilter`, and a likely one.
To return the other families would answer that wrongly. To refuse the shape would refuse tables of one family. So a read that names no families is refused at the first row for which the two meanings differ.
We had also kept Bigtable's meaning of an empty value, for programs that rely on it. That left a wrong answer in HBase's own API, so the changelog has an upgrade step instead.
Our first groups were written `(?:`, and a pattern on families may have no colon.

**What is left.** Each of these arrives as the same bytes as a valid request with another answer. `ForeignClientsTest` has an expected failure for the first four, and for the last two, which an independent test found at `99824313` (CN24).

| request | arrives as |
|---|---|
| A pattern's flags or character set | The pattern with HBase's default flags, over bytes |
| `setRowOffsetPerColumnFamily` | No offset |
| A `TimestampsFilter` with no timestamps | A `MultiRowRangeFilter` that covers the request's rows |
| One family's range of time, on all versions, with nothing else | `addFamily` and `setTimeRange` |
| Families' ranges that are all one millisecond long | `FamilyFilter`s and `TimestampsFilter`s |
| The empty pattern | A comparison with the empty value |
| An `Append` with a range of time | A plain `Append` |
| `setLimit` beside a larger `PageFilter` | That filter alone |

**Compared again** with HBase 2.6.4, seven of the ten have its answers, and one is refused. The flags and the offset still differ.
So do two things that are not in a request: the library leaves `Result.getExists` unset, and a list of 30,000 puts left an earlier value in 6 of 1,000 cells, probably since it sends the list's parts side by side.

**Tests.** Seven of `ForeignClientsTest`, with the real library, were seen to fail without the fix.

**Cost.** For a filter on timestamps or values, and for a family's range, servers read all versions and not only the newest. A `BigtableFilter` of just these forms gets HBase's meaning.
