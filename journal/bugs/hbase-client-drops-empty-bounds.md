# More requests that `bigtable-hbase` alters were answered wrongly

Id: GW6, N4. Status: fixed where a gateway can tell.

Found by: an independent test of the gateway at `67bf8071`, with real processes.

**How it showed.** A filter for values greater than the empty one passed everything. Two puts at reversed timestamps left one version. Behind a proxy that replaced the user agent, [the earlier refusals](hbase-client-drops-parts-of-a-scan.md) did not apply.

**Cause.** The library takes an empty bound for none, and sends every very high timestamp as the same one.

**Fix.** From that library the gateway refuses a range of values or qualifiers with no bound, also inside a condition or a predicate, and a put at the highest whole millisecond. It does the same for a user agent that names no gRPC library.
A `KeyOnlyFilter` arrives as a chain of its own that also limits versions to one, and the gateway takes that limit out. If that chain is the whole filter it is refused, since a `BigtableFilter` that strips the newest versions looks the same.

**What is left** is on [a later page](hbase-client-reorders-filters.md), with the cures for a check for an empty value and for most ranges of one family.

A gateway's answer depends only on those bytes, so one of each pair gets a wrong one unless both are refused. That would refuse every `MultiRowRangeFilter`, and every check for an absent cell, which are plain use. The cure lies in the library.

**Tests.** The first three of `LibraryQuirksTest` and `ForeignClientsTest.keysOnlyKeepsAllVersions`, seen to fail. So was `ClientLibraryTest`, which shows how a replaced user agent is judged, though with no proxy.

**Cost.** `GREATER_OR_EQUAL` with an empty value is sent alike, and so is refused too.
