# Reads that pass the router's lock

This was replaced when [the routing was rebuilt](client-routing.md), which has no lock to pass.

Every request took the router's one lock twice, to be entered in four lists and struck from them. That was a fifth of a client's time. Those lists serve timeouts, retries, credits and news of the map, none of which matters to a read that is answered within a millisecond.

| option | verdict |
|---|---|
| A router for each few threads | Each needs its own map, and they would not share calls |
| Send directly, and again through the router if that is slow | It doubles the load of a server just when that is slow |
| **Send directly, and let the router adopt the very call** | Taken (`DirectReads`) |

A small get or page of a waiting caller goes into a lane for its table and server. Any refusal, loss or partial answer hands the whole lane to the router, and so does a call that is 5 to 10 ms old.
The router enters those calls as if it had sent them, so every rule for trouble is still written once. The lane stays shut while the router holds requests back there, so that nothing jumps a queue.

It changed nothing while loops slept, but for a tenth of the client's time. Once they polled, [the lock was the limit](reads-second-pass.md#what-each-change-gained-by-itself): 95,500 gets a second with it, and 125,700 without.
The price is that a read which is sent just before news of its shard follows that news up to 10 ms later, and that a get's timeout may be as much longer. Writes stay with the router, which must number them in order.
