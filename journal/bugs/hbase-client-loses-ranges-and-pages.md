# `bigtable-hbase` loses ranges of rows and pages

Id: CN25, BG3. Status: gone, since [the gateway now refuses that library](../decisions/no-hbase-adapter.md). What follows tells of the time before.

Found by: an independent test of the clients at `c383f078`, which compared requests through `bigtable-hbase` 2.15.6 with HBase 2.6.4.

**How it showed.** Six requests had other answers than in HBase, with no error.

**Cause.** The library alters them, [as it does others](hbase-client-reorders-filters.md). We captured what it sends for the four scans. For the two gets we inferred that from the answers.

**Fix.** A `MultiRowRangeFilter` within a `WhileMatchFilter` arrives as a filter that passes all, between that filter's two labels, and its ranges are gone. `HBaseScans` refuses it by name.

| what is left | arrives as | why it is not refused |
|---|---|---|
| A get with a `MultiRowRangeFilter` | The get, without the ranges | A scan of single rows with that filter, which is answered rightly, may arrive alike. We did not rule that out |
| A get with a `WhileMatchFilter` | Labels that only the library's scanners evaluate | The same |
| A `PageFilter` within `MUST_PASS_ONE` | The other alternatives, and a limit on rows | That is a valid request |
| Two `PageFilter`s | The last one's limit | The same |
| A `SingleColumnValueExcludeFilter` on a family that is not scanned | Its condition, and every other qualifier of the scanned family | That is what a `SingleColumnValueFilter` beside a `QualifierFilter` would mean |

**Tests.** `ForeignClientsTest.rangesOfRowsAreRefusedWithinAWhileMatchFilterButNotBesideIt` makes a request that was seen to get a wrong row without the fix. Each of the others has an expected failure there.

**Cost.** Such a scan is refused even if its ranges cover every row.

**A gap in that fix (BG3).** An independent test at `b54a3736` still got wrong rows if the ranges were an alternative within the `WhileMatchFilter`. The gateway looks only at the links of the chain itself. It is open: an attempt to look at all alternatives after the first label failed its tests, and was not kept. The expected failure is `rangesOfRowsAreAlsoRefusedAsAnAlternativeWithinAWhileMatchFilter`.

That test also found scans whose `WhileMatchFilter` should end amid a row. HBase returns the row's cells so far. Through the library the row is left out, and with a `ColumnPaginationFilter` inside, every row passes.
It is the library's scanner that ends such a scan, so we tried no fix. The first form has an expected failure.
