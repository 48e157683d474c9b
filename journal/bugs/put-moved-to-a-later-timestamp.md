# A put at a whole millisecond destroyed a newer version

Id: GW11 (N14). Status: fixed.

Found by: an independent test of the gateway at `67bf8071`, with real processes.

**How it showed.** In a `MICROS` table a server stamped a version at `...871`. A put at `...000` then replaced it, and took its timestamp.

**Cause.** [The cure for HBase's API](put-at-a-shown-timestamp-vanished.md), which sees only milliseconds, was applied to callers that see microseconds too.

**Fix.** Their puts keep their timestamps. One from `bigtable-hbase` still replaces the version that it is shown at that timestamp, as in HBase; to refuse it would stop working programs. A caller whose user agent a proxy has replaced may be that library, and keeps the old rule.

**Test.** `MicrosecondTableTest.aPutAtAWholeMillisecondLeavesTheVersionThatAServerStampedLaterInIt`, seen to fail.

**Cost.** Google's Java client stamps whole milliseconds, so in a `MICROS` table its put lies beneath what a server stamped earlier in the same millisecond. Such puts no longer read their row.
