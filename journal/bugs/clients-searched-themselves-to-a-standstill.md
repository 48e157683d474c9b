# Many clients made a slow cluster stand still

Status: two causes are fixed. A machine that is far too small can still tip over.

Found by: `drill steady --shape tiny --clients 300` on four shared cores. Of 3,000 writes a second, it acknowledged one.

## Causes

Both began once answers took about a second, and then took the processors that would have ended that.

1. **Every silent connection looked for another way:** three pings through other servers, a new connection and a tunnel, every few seconds. To hundreds of clients all servers are slow at once. A client whose own loops were behind did the same, since only nodes allowed for that.
2. **Every queue that held a request back was woken every 5 ms,** to see whether it might send. With 100 clients and 30 slow servers that is up to 600,000 wakes a second.

## Fixes

1. A client has a budget of eight searches, and gains one every 2 s. A search that finds a way fills it, so a real cut from many servers is still mended quickly. While a peer is silent, the client first waits for a turn of its own loops.
2. Each rule of the batcher says when it will end, and a queue is woken only then. Behind a silent server that is under 15 wakes in 3 s, where there were 154.

## Wrong guesses

We took the searches for the whole cause. With only that fix, 300 clients that offered 8,000 requests a second to ports that only answer had 2,600 answered, where there had been 5. The second fix changed nothing in that run.
The load was simply beyond those four cores at the time, and calls that timed out after 7.5 s were sent again on new streams. It was carried, with a mean of 6 ms, only once [a request was cheaper](../decisions/standing-streams.md), and on a quieter machine.

Run in turn with that last build, the old client did not finish. With 600 clients and 2,000 a second it had 174 answered, and the new one all. On two cores for each side, neither carried that load.

## Tests

`SearchBudgetTest`, `QuietConnectionsTest` and `SilentServerTest` count searches, pings and wakes. No test stages the standstill itself, since that takes a machine that is too small.
