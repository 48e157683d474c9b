# Shedding failed HBase's mutators and scans

Status: fixed. It was in no release.

Found by: reading who else uses the client's futures, and then `OverloadTest` of clients/hbase.

## Cause

The manual says that a request of HBase's API is tried until its timeout. HBase's own client retries a busy region, so programs have no code for it.
When overload moved from the client's guess to the server, the client's own `writeAll`, `getAll` and blocking scans were made to wait it out. HBase's API is built on the futures, and was not.

Programs that give no name are one caller. So a flood by anybody made a well-paced `BufferedMutator` drop mutations at once, and a scan end half way. The failures were reported, and had no effect. But a listener that only logs, or futures that nobody reads, would have lost them.

## Fix

| option | verdict |
|---|---|
| Retry in HBase's layer | A second loop of retries, with its own timeouts, above one that exists |
| Every call waits, as in HBase | A retried request is never shed again. So a program that sends futures without limit would build the backlog that shedding is there to prevent |
| **Calls that pace themselves wait** | Chosen: `Table`, scans and both mutators, by `Table.waitingOutOverload`. Other calls of `AsyncTable` are refused, and the manual says so |

Six of the test's seven cases failed before. A mutator's writes no longer wait for a server's beat either, since it sends one batch at a time.
