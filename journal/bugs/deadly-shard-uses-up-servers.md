# A shard that really kills its servers can use them up

Id: K27. Status: open.

Found by: the independent hunt at `0c425d1a`, by reading; its growth by an independent reviewer, in virtual time.

## What a user sees

If some other bug makes a shard crash whichever server has it, and nothing restarts crashed servers, it takes one server after another: up to 13, or all but the last, or in a cluster of six or fewer perhaps all (eight, if it crashes them only after it has opened; and with two, each crash interrupts the other shards too).
A harmless shard whose last five heirs crashed while they opened it looks the same, and stays offline for as long as only one server is left. No write is lost: run servers under a supervisor, have at least three,
and drop the table or start a server with a larger heap if `refloat status` lists a quarantined shard. We know of no such shard today.

## What is cured

A shard that kills its servers after it has opened used to be given the last live server too. Now [the last server is spared](quarantine-kept-harmless-shards-offline.md) after eight crashes in a row,
or after five for one that kills them while they open it. Under a supervisor, and with three servers or more, either kind soon kills only servers that have nothing else.

In a large cluster it used to take all but one: 599 of 600. Now a suspect is not tried while 13 servers have crashed under it in a row and as many are still down. Starting any of them gives it one more try.
`inALargeClusterACulpritTakesABoundedNumberOfServers` shows that. We wanted five or so. But `aHarmlessShardWhoseHeirsCrashAndStayDownIsBackInTime` demands a try after twelve crashes by chance,
so 13 is the least that loosens no test. Fewer needs the harmless try that is described below.

## Why no rule of the coordinator can cure the rest

Take six servers. The shard's owner crashes, then four heirs do while they open it, and all stay down. If the shard is to blame, the last server must not be given it. If the five were killed by chance, which the brief allows,
the last server must be given it within 60 s. The coordinator has seen the same in both cases: a process that runs out of memory is ended by the JVM before any of our code runs, and closes its connections just as one that is killed does.
So whatever number of crashes ends the tries, a culprit takes every server of a cluster that is no larger, and a harmless shard that meets so many stays offline.

`QuarantineTest` has both sides. `aHarmlessShardWhoseHeirsCrashAndStayDownIsBackInTime`, with five servers and four deaths, demands the try that `evenAmongSixServersACulpritSparesTheLast` forbids.

## Why the fix that made it worse stays

Before [the fix for C8](quarantine-kept-harmless-shards-offline.md), the last server was spared after three such crashes, and now after five. So a culprit could always use up a cluster of four, and now can one of five or six.
Undoing that is one constant, `CRASHES_OF_A_CULPRIT`. We judged the old bug to be worse:

| | C8, with the old rule | K27, with the new |
|---|---|---|
| needs | only crashes, which the brief says must be borne | another bug of ours that ends a process. The only one that we have met was [cured](../decisions/recovery-memory.md) |
| and, in both | that the dead stay down until one server is left | the same |
| seen | with real processes | only in tests that play the culprit |
| offline | that shard, until a server is started | all shards, until servers are started |

The last row speaks for the old rule. An operator who restarts dead servers, as [deploying.md](../../docs/operating/operations.md#machines) asks, is left with neither.

## What is left to try

- **Make the try harmless.** A server could first open a suspect, without writing, in a child process with a heap like its own. That would tell the two apart for a shard that kills while it is opened.
  It needs a second kind of server process, and memory for it. We have not built it.
- **Two servers.** A shard is singled out by being the only one that was on all of the last victims. With two servers, all of a dead one's shards go to the other, so none stands out.
  The coordinator could divide them on purpose once the victim is back. We have not, since a shard that is singled out is kept from the last server after eight crashes, and with two servers every crash leaves only the last.

**Tests.** In `QuarantineTest`, these are marked as known bugs: `evenAmongSixServersACulpritSparesTheLast`, `evenWithTwoServersAShardThatKillsThemAfterItHasOpenedSoonKillsThemAlone`, and
`aHarmlessShardIsBackInTimeEvenIfFiveHeirsCrashAndOnlyOneServerIsLeft` with its twin for seven heirs.
