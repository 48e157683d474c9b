# `bigtable-hbase` drops an empty bound of a range of columns

Id: CN30. Status: gone, since [the gateway now refuses that library](../decisions/no-hbase-adapter.md). What follows tells of the time before.

Found by: an independent test of the clients at `c383f078`, which compared random requests through `bigtable-hbase` 2.15.6 with HBase 2.6.4.

**How it showed.** A `ColumnRangeFilter` from `q` up to the empty qualifier passed the columns from `q` on, and none in HBase. One that starts just after the empty qualifier passed that column too.

**Cause.** The library takes an empty bound for none. The gateway [refuses a range only if both are gone](hbase-client-drops-empty-bounds.md).

**Why it is open.** We ran the library's adapter on both filters, and on the same with `null` for the empty bound. Each pair gave the same request. To refuse it would refuse every range that is open at one end, so the cure lies in the library.

**Tests.** `ForeignClientsTest.aRangeOfColumnsEndsAtAnEmptyBound` and `aRangeOfColumnsCanLeaveOutTheEmptyQualifier` are expected failures.
