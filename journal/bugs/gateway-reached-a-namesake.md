# A waiting alteration and a resumed scan reached a namesake

Id: GW8, CL20 (N13). Status: fixed for clients that return cookies. The rest is open.

Found by: independent tests of the gateway and of the client at `67bf8071`.

**How it showed.** A `ModifyColumnFamilies` that waited dropped a family that had been made again meanwhile. A scan that was resumed after a gateway's restart ended normally with rows of two tables.

**Cause.** Both went by names.

**Fix.** From cluster version 9 an alteration carries the table's id and its highest family id, and the coordinator checks them under the lock. A read's first headers carry its pin as routing cookies, which Google's Java client returns when it resumes.
A client that returns no cookies, such as Node's, sends nothing that tells where its read began. Its test asserts that it goes on in the new table, after its last row. Entries of `MutateRows` that are tried again get the same cookies, once the batch has been answered.

**Tests.** `NamesakeTest`. The two of resumed reads were seen to fail.

**Cost.** One more look at the schema for each alteration. A read or batch that is resumed after any family was dropped may fail.

## Why a client without cookies cannot be helped

Node's client resumes with a new `ReadRows` from just after the last key that it has. We first wrote that a program which pages through the new table sends the same bytes. That is wrong: `createReadStreamInternal` of 7.2.0 numbers its attempts in the header `bigtable-attempt`.
But it sends nothing else of the earlier attempt, not even its time. Take two reads whose gateway dies after row `a`, one begun just before the table was made again and one just after. They resume with the same bytes, and the second must be answered.

| weighed | why not |
|---|---|
| Refuse a read with an open start while its table is young | It refuses plain paging, and a paused client resumes later than any limit |
| Refuse only a *marked* resumption while its table is young | Every scan of a table that was lately made again would fail at a gateway's restart. That is likelier than the bug, which needs the drop and the creation within one break |
| Put the pin into `last_scanned_row_key` | A read that breaks after a row resumes from that row's own key |
| Remember broken reads in the gateway | The usual cause of a break is that gateway's end |
