# Ten causes of death, one rule

**Problem.** The coordinator could declare a server dead for ten reasons. Four were proofs, such as a refused connection. The other six
each had their own timer, and their own version of one idea: blame a server only if most others, and the coordinator itself, are fine.
An independent review found that idea written out five times, no two alike. Three of the limits were about 15 s, so they could not
meet the new goal that no single fault makes a request wait over 10 s. And none but the limit on silence could be set by an operator.

## The rule

A `EvictionRule` is a cause, a limit and a quorum. A server is blamed when it has shown the trouble for the limit, and the quorum has been free
of it all that while. The quorum is the coordinator and half of the servers, or the coordinator alone. `FailureDetector` is now a table of them:

| trouble | counts once it has lasted | then evicts after | quorum | in all, before |
|---|---|---|---|---|
| silence | | 2 s | half | 2 s |
| a stalled log | 1 s | 3 s | half | 4 s |
| no heartbeats, though it answers calls | 2 s | 10 s | half | 17 s |
| no catalog | up to 3.5 s, most of it the probe's | 10 s | half | about 15 s |
| a starved processor: every heartbeat is 125 ms late or more | | 5 s, if it has shards | half | never |
| a shard that it does not close | 1 s | 10 s | half | 15 s, whatever the others did |
| silence | | 6 s | the coordinator | 7 s |
| a shard that it does not close | 1 s | 30 s | the coordinator | |
| joining, and never asking for shards | | 30 s | the coordinator | 30 s |

Three more rows only keep new shards away from a server: for a stalled log, a lost catalog, and a starved processor. One more takes a nearly silent server along with a dead neighbour in its rack.
A trouble that most servers have also excuses those that it could cause. Nobody can close a shard while the catalog is away, for example.

**What made shorter limits possible was the grace, which only silence had.** When a trouble that most servers shared comes to an end, they get
over it one by one. Once half have, the rest look guilty. Long limits were the only defence against that. Now the stragglers get as long
again as the common trouble lasted, up to 5 s, and the limit itself has to cover only a server that is alone in its trouble.

**Closing gained a quorum.** Before, a burst of splits that slowed every server's closes got one of them evicted, which only added work.

## Three wrong guesses, from chaos on two cores

We ran `taskset -c 0-1 ./refloat drill chaos --minutes 4` and matched each eviction with a fault. The machine was busy with other work, so
the drill had less than those two cores. These are few runs, and they show causes, not rates.

1. **"Every limit must fit in 10 s."** We first gave a lost catalog and missing heartbeats 3 s, like a stalled log. In one of two runs that
   evicted a server that was only overloaded and had a link with 2% loss. But no client waits for either trouble. A server without the catalog
   goes on serving, and [loses the shards that it cannot open](coordinator-slow-opens.md) by another rule. So both have 10 s, and the probe of
   the catalog has a thread of its own. A close had 6 s for a while, and a later run evicted an overloaded server for that too. No fault in
   [the failover table](drill-failover.md) depends on that limit, so it is 10 s as well. A close that is truly stuck therefore costs its shard 11 s.
2. **"On a starved host most servers are late, so limits should stretch with the median."** Two later runs evicted five healthy servers for
   silence, while they worked off a backlog. We built the stretch: three times the median server's recent lateness. The next run evicted one all the
   same, and logged that the median server had been late by 64 ms. We removed it.
3. **"Then it is the collector."** But that server had written a line to its log in the middle of its silence. Its one network thread was busy
   refusing a flood of requests, and the heartbeats, though made on a thread of their own, left through that one. A server's connections
   to the coordinators now have their own network thread. That follows from one log, and we have no series of runs that shows it cured.
   Collections did also take up to 1 s there, with 13 MB of heap in use.

**Not cured.** The last of these runs evicted nobody wrongly for silence, but evicted one healthy server for a stalled log, which two of the four had.
With so few servers, half is a weak quorum. That run and two before it missed the limit of 60 s.

## Options that we did not take

- *Counting a close as stuck only when the server finishes no close at all.* That forgives a busy server, but one shard that never closes would
  stay offline for as long as other operations kept coming. The clock restarts only when the *oldest* close ends.
- *One limit for everything, as Kafka has.* Silence must be found in 2 s, and a close includes a flush, which can honestly take longer.

## The server's side

**A server that is cut off from everything cannot learn that it was fenced.** A client that still reached it waited until the server's log gave
up. Now it refuses requests while neither a coordinator nor its log has answered for the limit on silence, and the client looks for the new owner.
It does not end its incarnation. That was the first idea, but when all of shared storage is away every server sees just this, and they would all
have to be recovered afterwards. Refusing is undone by the first answer.

**A server that could not reach storage joined, failed to make its log, was declared dead and joined again,** for as long as the fault lasted.
Each round cost a recovery. Now, before it joins *again*, it creates a scratch log, appends to it and deletes it. A probe of the catalog would
not do, since it does not touch the file nodes. A process's first join does not wait for this, so that a cluster starts as quickly as before;
a server that starts with no storage therefore dies once.

## Limits in one place

`Timeouts` has five base values, which are options of every node, and derives the rest. The simulation draws all but the one for opening, so it
also runs with a takeover after 0.5 s and evictions after 1 s.

## The limits in brief

The coordinator keeps a call open to each server, which breaks at once if the process dies. All other troubles follow one rule: a server is evicted when it has had one for long enough, while the coordinator and half of the servers were free of it.

| trouble | evicted after about |
|---|---|
| silence | 2 s, or 1.6 s if another server of its rack has just been evicted for silence |
| a log that takes no appends | 4 s |
| a starved processor | 5 s |
| a shard that does not close | 11 s |
| missing heartbeats, or no contact with the catalog, which keep no client waiting | 12 s |
| a link that loses large packets | 15 s |
| its heartbeats arrive, but no node can call it | 23 s |

After a trouble that most servers shared, stragglers get up to 5 s more. But even most servers are evicted after 6 to 11 s of silence, or 31 s over closing a shard, since their shards are offline.
While the coordinator or the median server is itself slow, the limits stretch up to threefold. They all derive from [six options](../../docs/operating/configuration.md#limits-on-time).
Each process also measures how long Linux keeps it waiting for a processor (`CpuPressure`), and polls, retries and turns to other peers later by that factor, so that its own lateness sets off no extra work. A starved server opens its shards before it takes on their backlog.

A server that hears neither a coordinator nor its log for 2 s refuses requests. One that was evicted drops its shards, and joins again as a new *incarnation* once it can write a log.
