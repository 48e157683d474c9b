# More requests that `bigtable-hbase` alters were answered wrongly

Id: GW6, N4. Status: fixed where a gateway can tell.

Found by: an independent test of the gateway at `67bf8071`, with real processes.

**How it showed.** A filter for values greater than the empty one passed everything. Two puts at reversed timestamps left one version. Behind a proxy that replaced the user agent, [the earlier refusals](hbase-client-drops-parts-of-a-scan.md) did not apply.

**Cause.** The library takes an empty bound for none, and sends every very high timestamp as the same one.

**Fix.** From that library the gateway refuses a range of values or qualifiers with no bound, also inside a condition or a predicate, and a put at the highest whole millisecond. It does the same for a user agent that names no gRPC library.
Four other requests reach the gateway as valid ones that mean something else. We found no safe way to tell them, and [the manual](../../docs/using/bigtable.md) lists them.

**Tests.** The first two of `LibraryQuirksTest`, seen to fail. A replaced user agent has no test.

**Cost.** `GREATER_OR_EQUAL` with an empty value is sent alike, and so is refused too.
