# False alarms, and why a cut of 1.5 s costs 3.4

Cutting off a rack for 1.5 s had kept requests waiting for 3.4 s, and for 7.7 s with a takeover. A quicker detector will mistake such stalls for losses, so they needed a drill.

## The drill

`drill false-alarms` has twelve cases, and judges them with the code of `drill failover`. Each gets a new cluster. One cluster for all would be quicker, but patience
adapts to earlier stalls, and a detector that forgives a flapping rack would let the later cases off. A wait beyond the stall and half a second is listed in `targets_missed`, and is no violation.

These are single runs of `--shape tiny --writes-per-s 300`, on four cores of a busy machine, before any speed work. None broke a promise.

| case | stall, s | longest wait, s | |
|---|---|---|---|
| `server-pause` | 1.51 | 1.57 | |
| `coordinator-pause` | 1.51 | 0.30 | a takeover |
| `cluster-pause` | 3.04 | **4.17** | not looked into |
| `lossy-link`, `full-collections`, `heavy-load` | | 1.02, 0.37, 1.35 | for 10 s each |
| `rack-pause` | 1.20, 1.51 | 1.42, 1.84 | |
| `rack-cut` | 1.23, 1.52, 1.76 | **2.63, 2.43, 3.55** | the first evicted its server |
| `leaders-pause` | 1.52 | **2.09** | |
| `leaders-cut` | 1.52, 1.54, 1.77, 2.02, 2.53 | **2.27, 2.33, 3.52, 3.54, 4.68** | a takeover in all but the first |
| `flapping-rack` | 0.52 | 0.95 | |
| `loss-after-false-alarm` | 0.50 | **2.54** | |

## The cause is TCP's backoff

A pause costs its length, and a cut far more. When a cut ends nothing tells the sender, which waits for its next retransmission, and each wait is twice the last. New requests queue behind the lost bytes.
Two bare sockets on loopback, with a filter that drops packets and nothing of Refloat, show it:

| the cut ends after, s | 0.1 | 0.3 | 0.5-0.8 | 0.9-1.6 | 1.7-3.0 | 3.5 |
|---|---|---|---|---|---|---|
| a byte sent at its start arrives after, s | 0.20 | 0.42 | 0.85 | 1.68 | **3.34** | 6.83 |

So the 3.4 s is one step of that ladder. Our guess had been steps at 1.4 and 3.0 s, which a cut of 1.5 s would always hit. It is rather 0.18 s short of the edge, and an exact one costs 2.3 to 2.4 s:
connections whose first lost packet came later have later steps, and a request crosses several. A cut that is lifted a little late costs 3.5 s. In that of 1.76 s, `/proc/net/tcp` showed
ten of the nodes' sockets still backing off at 2.8 s, four at 3.4 s, and none at 3.6 s.

**The detector waits behind the same ladder.** That is presumably how a cut of 1.23 s became 2 s of silence and an eviction.

**[The search for a new connection](relay.md) is too slow to help.** It asks after 1 s of silence, when the cut is still on, and next after 2 s. The new connection must then answer twice, 250 ms apart.
After the cut of 1.76 s, six connections were replaced between 2.5 and 2.9 s. A node of the rack asks its other peers, over connections that are backing off too.

## With a takeover

**We did not reproduce the 7.7 s.** The logs of the cuts above show what a takeover adds:

- The standby decided at 1.75 to 2.4 s, once when the cut was already over. It was active 1.7 to 3.2 s later, most of which passed before it fenced the old log. As we read `SegmentAllocator.start`,
  a new log first makes all its spares, one after another, and waits up to 0.4 s for each that needs the silent file node.
- The old coordinator came back, still could not hear most servers, and resigned at 5.0 s, 2.5 s after the cut.
- The new one counts silence from zero. When the rack stayed cut off, its server was declared dead at 5.9 and 6.4 s, and its shards were back at 7.1 and 7.6 s.

So 7.7 s fits either a server that stayed unheard and was evicted by the new coordinator, or a connection that reached the step at 6.8 s. We cannot tell which it was.

## The options

| option | measured on the bare sockets |
|---|---|
| `TCP_THIN_LINEAR_TIMEOUTS` | No change. |
| `TCP_RTO_MIN_US` of 20 ms, set after connecting | Nearly the same steps: 1.6 and 3.2 s. |
| `TCP_RTO_MAX_MS` of 1 s, on kernels that have it | Cuts of 1.7, 3.0 and 3.5 s cost 2.7, 3.7 and 3.7 s. Still up to a second too much. |
| Trying a new connection every 100 ms or so while a peer is silent, and switching at its first answer | **Chosen.** Only this can meet the stall and half a second. It needs a limit, for [eager searches once made starvation worse](relay.md#a-first-version-that-made-starvation-worse). |

## What was built

When a ping has been unanswered for 50 ms, `CutWatch` makes bare TCP connections to the peer, one after another, each with a new socket and so with no backoff. The peer's kernel accepts one however busy or paused the process is.
If the first succeeds, no packets are being lost, and nothing more is done. That is the limit that eager searches lacked: a starved peer is asked for no handshake.
If some fail and then one succeeds, a cut has just ended. The old connection and a new one are both pinged, and the first to answer is kept.

Merely hearing the old one would not do, since each direction backs off by itself.
At 600 servers the watch had to learn [when to stop, and to tell a slow link from a cut](client-at-600-servers.md#a-lost-rack).

Single runs on four cores of a busy machine, with nothing else changed:

| case | stall, s | longest wait before, s | after, s |
|---|---|---|---|
| `rack-cut` | 1.53-1.56 | 2.28 | 2.43, 2.00 |
| `leaders-cut` | 1.53 | 2.12 | 2.10 |
| `rack-cut` | 1.76-1.79 | 3.55 (above) | 3.15, with an eviction |
| `leaders-cut` | 1.77 | 3.52 (above) | 2.71, with a takeover |

So it gains nothing at 1.5 s, which ends just before a step of the ladder, and 0.4 to 0.8 s just after one. That is less than we had expected. The 15 connections of one run were replaced from 60 to 580 ms after the cut,
on cores that the backlog saturated. And a cut of 1.8 s, on top of the time since the last heartbeat, is 2 s of silence.
