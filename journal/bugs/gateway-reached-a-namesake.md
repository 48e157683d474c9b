# A waiting alteration and a resumed scan reached a namesake

Id: GW8, CL20 (N13). Status: fixed for clients that return cookies.

Found by: independent tests of the gateway and of the client at `67bf8071`.

**How it showed.** A `ModifyColumnFamilies` that waited dropped a family that had been made again meanwhile. A scan that was resumed after a gateway's restart ended normally with rows of two tables.

**Cause.** Both went by names.

**Fix.** From cluster version 9 an alteration carries the table's id and its highest family id, and the coordinator checks them under the lock. A read's first headers carry its pin as routing cookies, which Google's Java client returns when it resumes.
A client that returns no cookies, such as Node's, sends nothing that tells a resumed read from a new one. Its test is expected to fail. Entries of `MutateRows` that are tried again get the same cookies, once the batch has been answered.

**Tests.** `NamesakeTest`. The two of resumed reads were seen to fail.

**Cost.** One more look at the schema for each alteration. A read or batch that is resumed after any family was dropped may fail.

## Why a client without cookies cannot be helped

Node's client resumes with a new `ReadRows` from just after the last key that it has. A program that pages through the new table sends the same bytes, and must be answered. The first gateway may be dead, so the second knows of no earlier read.

| weighed | why not |
|---|---|
| Refuse a read with an open start while its table is young | It refuses plain paging, and a paused client resumes later than any limit |
| Put the pin into `last_scanned_row_key` | A read that breaks after a row resumes from that row's own key |
| Remember broken reads in the gateway | The usual cause of a break is that gateway's end |
