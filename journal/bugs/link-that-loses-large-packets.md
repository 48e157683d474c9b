# A server whose link lost only large packets kept its shards

Id: C73. Status: fixed.

Found by: a tester of the core, with real processes and a link that lost packets of over 1,500 bytes.

## What a user saw

With a wrong MTU on one machine's link, writes of 4 KB to its shards ended as unknown for as long as that lasted. Small writes went on, and `status` showed the server as live.

## The cause

Heartbeats, the coordinator's calls and an idle log's appends are all small. The large requests never reached the server, so it showed no symptom.

## The cure

Every 2 s the coordinator's call to each server carries 10,000 bytes, which is more than a jumbo frame, and the server sends them back. After a failure the next call is small.
Three times in a row of "the padded call was lost, and then a small one answered" are a symptom, under the same rule as the others: it keeps new shards away at once, and evicts after 10 s if half of the servers are free of it.
The server joins again, and is given no shards until a padded call passes.

| option | why, or why not |
|---|---|
| Pad every call | 30 MB/s through the coordinator at 600 servers, and a bad link could not be told from a firewall |
| Pad heartbeats | The coordinator's small calls would still be answered, and large packets *to* the server would go untested |
| **Pad one call in five** | Chosen. By arithmetic it is 3 MB/s each way at 600 servers |

If the coordinator's own link is the bad one, every server shows the symptom and none is blamed. That coordinator does not give way for it. A path that is bad only between a client and a server is not seen.

## The tests

`LargePacketsTest`, and two cases in `FailureDetectionTest`. They run in the simulation, where a lost call holds up no other.

Over TCP the small call must first find a new connection. So we tried it once with three real servers behind proxies, which stalled a connection at its first read of over 1,448 bytes.
With one such link a write of 4 KB took 18 s, and that server was evicted once. With all three bad for 40 s nobody was evicted, the coordinator kept its term, and small writes took at most 72 ms.
It made a new connection to each server every 1.5 s, with a warning. The cure has not been tried with a real MTU.
