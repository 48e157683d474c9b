# A waiting alteration and a resumed scan reached a namesake

Id: GW8, CL20 (N13). Status: fixed for clients that return cookies.

Found by: independent tests of the gateway and of the client at `67bf8071`.

**How it showed.** A `ModifyColumnFamilies` that waited dropped a family that had been made again meanwhile. A scan that was resumed after a gateway's restart ended normally with rows of two tables.

**Cause.** Both went by names.

**Fix.** From cluster version 9 an alteration carries the table's id and its highest family id, and the coordinator checks them under the lock. A read's first headers carry its pin as routing cookies, which Google's Java client returns when it resumes.
A client that returns no cookies, such as Node's, sends nothing that tells a resumed read from a new one. Its test is expected to fail. Entries of `MutateRows` that are tried again get the same cookies, once the batch has been answered.

**Tests.** `NamesakeTest`. The two of resumed reads were seen to fail.

**Cost.** One more look at the schema for each alteration. A read or batch that is resumed after any family was dropped may fail.
