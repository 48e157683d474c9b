# Quarantine for a shard that kills its heirs

**Problem.** When a server died while it opened a shard, the coordinator gave the shard to the next server, and counted nothing. One log that
was [too much for the heap](recovery-memory.md) thus killed every server in turn, and again after each restart. That cause is cured, but the
next bug of the kind should cost one shard and not the cluster.

The difficulty is that the coordinator cannot see why a server died. An heir opens dozens of shards at once, and racks and power do fail
in the middle of a recovery. Nearly every shard that was being opened at a death is innocent, and is still owed its 60 s.

## What is counted

| option | why not, or why |
|---|---|
| Count in the coordinator's memory | A restart of the coordinator would forget it, and the cycle would begin again |
| Count the dead logs that a shard refers to, which is durable already | They stay until the shard's first flush, minutes after it serves. Restarting servers one by one would make suspects of hundreds |
| **Count the servers that died while the shard was opening, and reset when it serves** | Chosen. It is derived from the record of the death, so it costs no record of its own |

The limit is three. Two deaths inside one open are something that chaos aims for, and that should cost no time.

Only a *crash* counts: the process is gone, a new one has its name, or it gave up after an internal error. At first every eviction did. But a starved cluster evicts healthy servers by the dozen,
and their innocent shards were then kept waiting for hosts. A server that only falls silent is not counted either, since it may be paused or cut off, and a JVM that runs out of memory exits, which is seen at once.

## A shard that opens, and kills its server later

A first flush or a read can kill as well as a replay. So there is a second count, of crashes in a row. It is reset once the shard has flushed what it inherited and has then served for 30 s (`Probation`).

That count alone would accuse far too many, since every shard of a crashed server gets a mark, and three power cuts would mark them all. But each recovery scatters a server's shards, so the culprit is soon the *only* one that has been on
all of the last victims. A shard is therefore singled out when it has seen three crashes, and more than any other shard of the server that has just crashed. Ordinary placement does the bisection, and costs nothing.

A shard that is singled out gets a host like any suspect, and keeps it until it is cleared. The difference is that it never waits for more than 10 s, after which it goes to the emptiest server. From outside it looks exactly like a shard whose
heirs were killed one after another, which the fault model allows, and that shard is owed its 60 s. The price is that such a culprit goes on using up servers if nothing restarts them. With two servers the shards are never scattered, and none is singled out.

## What is done about it

The limits in this section kept harmless shards offline, and [have since been changed](../bugs/quarantine-kept-harmless-shards-offline.md).

Waiting longer between tries is not enough, since each try still takes a server with all of its shards. So the coordinator sets a server aside as a
*host*, and tries suspects only there. A victim that has been restarted is empty, and is the natural host. If no server is empty, the one with the
fewest shards is emptied, 16 shards at a time. Those are plain closes and not move procedures, because a recovery must never wait for a table's lock.

- **Many suspects.** After three power cuts in a row every shard is a suspect, and 240,000 cannot be tried one by one. Suspects therefore get the same
  share of the servers as they are of the shards. A host tries 64 at a time, then 8 after a further death, then one.
- **Nothing restarts servers.** Emptying one server after another would use up the cluster. So after two deaths in quarantine a server is emptied only if
  every server is up. Otherwise the shard waits for an empty one, and the culprit has cost five servers.
- **One server is left.** It keeps its other shards, and the suspect waits. Here the two aims conflict, and we chose the many shards over the one.
  A cluster that has only ever had one server does try it there.
- **Each try leaves a dead log**, which is kept until the shard opens. So the pause between tries doubles, up to ten minutes.

## What we saw

`QuarantineTest` has these cases in virtual time, also with the coordinator restarted after every death. With real processes we left 40 MB of 10 MB values
to three heirs with heaps of 64 MB, which cannot hold one value on its way to a file, and restarted whatever died. The first three deaths took 8, 5 and 13 shards
with them. The next nine took only the culprit. `refloat status` listed it, and it opened on a larger server 30 s after that was started.

That run showed a mistake. Among empty servers the first by name was chosen, so two small ones could have taken turns for ever beside a large one.
Now the oldest goes first, which gives each a turn.

## The rules in brief

The coordinator counts the servers that have crashed while they opened a shard. From the third on, the shard is in *quarantine*, and `refloat status` lists it.
It is tried on a server that has no other shards, in ever smaller groups of suspects, and at most 20 s apart. If there is no such server by then, it is tried beside other shards.

A shard that does open, but is the only one to have been on three crashed servers in a row, gets such a server too, and waits at most 10 s for it.
After five crashes in a row, or eight if other shards shared them, a shard is kept off the last live server. It is not tried at all while 13 of its victims are down.
