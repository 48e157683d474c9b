# The client: whose timeout is the blackout, and how far back a shard remembers

All of this was decided by reasoning, before there was a cluster to measure. No alternative here was built.

## Learning of a new owner

A silent server sends no error. A client that waits for a timeout and then asks where the shard went adds that
timeout to every recovery. So the client holds a call open at the coordinator for each table that it uses, and lists
each unanswered request with its shard. When news replaces the shard, exactly those requests are sent to the new
owner, while the old attempts are still in flight. That is safe only because every change is applied at most once.

The same list lets retries back off as far as a second at no cost in blackout, since news cuts the wait short. At
`twentieth` a long recovery leaves tens of thousands of requests waiting; retrying each every 10 ms would be
millions of refusals a second, aimed at the servers that are trying to replay.

## Batching without a timer

A request that finds fewer than two calls in flight to its server leaves at once, and the others leave together when
a call returns. A fixed linger would add its length to every lone request. One slow call could hold up the rest, so
after 10 ms, or with a full batch, more calls may start. Busy lanes were
[later paced](client-carrying-the-load.md).

## How a shard knows what it has forgotten

A shard cannot remember every outcome for ever, and must refuse a retry that it may have forgotten. Each request says
below which number its client has finished, which clears nearly everything. That leaves clients that vanish.

| option | trouble |
|---|---|
| Forget after some minutes, and trust that nobody retries that late | A client paused for longer doubles an increment |
| Sessions leased from the coordinator, as in RAMCloud's RIFL | Serving would need the coordinator |
| Refuse changes first sent before the newest forgotten one, by the client's wall clock | Safe, but a client whose clock is behind can never write |
| **The same, with the stamp as a logical clock** | Chosen |

The refusal carries the shard's horizon. If no attempt of that change is in doubt, the client stamps it above the
horizon and sends it again; otherwise the caller is told that the outcome is unknown. Clocks then affect only how
often that extra round trip happens.

## "Certainly did not happen"

The client counts the attempts of a change that were sent and not refused. A refusal or a refused connection takes
one off; silence, a reset or `UNCERTAIN` does not. A failure with a count of zero has `Effect.NONE`.

## Scans keep nothing on the server

A scan's position is a key in the client, so a move or a death needs no special case, and files are pinned for one
page only. The price is that a scan is no snapshot, and that a row too large for one reply cannot be read at one
instant: it is an error, unless the caller asks for it in pieces.

## What the independent check found

Drop a table, create it again, read: the client said "table was dropped". It had sent the read by its old map, then
learned of the new table, and refused to let a request in doubt pass from one table to its namesake. That is right
for a write that may have been applied, but a read cannot have been, and a write's refusal may be on its way. Now a
read goes on, and a write waits for its attempt to be answered.

## The rules for batches and overload

A server that [sheds its excess](../../docs/operating/monitoring.md#overload) says when to try again, and what share of new requests it wants until then. The client refuses the others at once, with `OVERLOADED` and no effect.
It sends a shed request again only from a budget, which ten answers add one retry to. A write that may have been applied is always sent again, and a request that has waited for a recovery is never shed.
`writeAll`, `getAll` and blocking scans wait an overload out, within their timeout. So does every request of `table.waitingOutOverload()`, which is for a program that bounds what it has unanswered.

A small write from `writeAsync` or `writeAllAsync` is *patient*. It waits up to 10 ms for [its server's beat](../../docs/operating/configuration.md#gathering-small-writes), which makes it far cheaper.
In a client that sends thousands a second, it also waits up to 30 ms until eight have gathered for its server, and 1 ms each way for the client's threads.
Such writes use a second connection to each server, unless the process is near its limit on open files or has just met it.

Reads, blocking methods and handles from `table.awaited()` never wait for either. Nor do the writes of a program that is seen to wait for its futures: one that calls `join` or `get` on them, or sends its next write as soon as it has an answer.
That is noticed only after some writes, and holds for a second. So use `write` or `awaited()` where each single write must be quick.

`table.writeAll(changes)` takes a batch of any length. It keeps at most a sixteenth of the client's memory in use, and all blocking batches together about half, so other threads' requests go on.
Each change has its own timeout. Once none has succeeded for a whole timeout, those that were not sent yet fail too, with `TIMED_OUT` and no effect.

The forms that return futures do not pace themselves. A request counts for its size and 512 bytes more, so the default of 256 MB holds about 490,000 small ones. Further ones fail with `OVERLOADED`.

A program that catches `OutOfMemoryError` or `StackOverflowError` can go on using its client. Within a second or two of the heap's having room, the client sends all unanswered reads and writes again, and still applies each write at most once.
