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
