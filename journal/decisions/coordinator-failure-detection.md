# Deciding that a server is dead

**Problem.** Find a silent server within 3 s and a killed one at once, but evict nobody for a pause of 1 s, or
because the coordinator is the one in trouble. A wrong verdict loses nothing, but 600 of them are an outage.

This is the first design. Its rules have since been [merged into one](coordinator-symptoms.md), and some limits are shorter.

## What we chose

- **A fixed limit of 2 s.** An adaptive detector (phi accrual) was considered and not built: the requirement is in
  seconds, and adapting to a noisy machine would stretch the blackout just when it matters.
- **Two signs of life.** Besides heartbeats, the coordinator keeps one call open to each server. That is how it sees
  a kill at once, and after a takeover it hears from servers that have not yet found it.
- **A clock that counts only while the coordinator runs.** A tick is worth at most 200 ms, so a pause of any length
  is held against nobody.
- **Silence counts only while half of the servers are heard.** If fewer are, the coordinator resigns after 2 s more.
  Its successor never hears most of them either, so it does not resign, and evicts them after 6 s of hearing the
  rest. Two coordinators that are both cut off from the same majority will therefore evict it: we cannot tell that from death.
- **Grace after a partition.** Servers come back one by one, and without it the later half would be evicted at the
  moment that the earlier half had returned.
- **A rack goes together.** When one server is declared silent, so are those in its rack that have been silent for
  four fifths of the limit ([why](recovery-opening.md)).
- **A stalled log** evicts after about 4 s, unless most logs, or the coordinator's own, are stalled too. The limit
  on closing a shard (15 s) is suspended in the same cases.

## Traps

A connection that timed out is a `ConnectException` in Netty, like one that was refused; a coordinator cut off for
30 s would have taken every server for killed. And gRPC repeats a channel's last failure until it reconnects, so a
refusal may be the previous process's. A refusal counts only from an incarnation that has answered, or has been silent for 1 s.
Both were foreseen rather than seen.

A standby watches the active coordinator's port in the same way. It names the generation that it saw die, since one that is
still reading old logs would otherwise depose a healthy successor.

Seen on real processes: a paused coordinator woke, was refused by every server, and logged that it was recovering them all.
Its log was fenced, so nothing happened; but a verdict is now announced only once it is durable.

## Figures

In virtual time (`FailureDetectionTest`, `RecoveryTest`), as bounds that the tests assert:

| fault | |
|---|---|
| a server killed | found within 0.1 s |
| one server, or half of them, silent | found within 2.2 s |
| six of eight silent | serving again within 20 s |
| the active coordinator killed | replaced within 0.5 s |
| a rack silent with the active coordinator | serving again within 7 s |

Once on real processes, at a load average near 100: with a server and the active coordinator both stopped, the standby was
active after 1.9 s and had declared the server dead after 4.2 s.
