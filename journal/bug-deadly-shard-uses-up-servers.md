# A shard that really kills its servers can use them up

Id: K27. Status: open.

## What a user sees

If some other bug makes a shard crash whichever server has it, and nothing restarts crashed servers, it takes one server after another: all but the last, or in a cluster of eight or fewer all of them.
With only two servers, one that crashes them *after* it has opened is never singled out, so each crash interrupts the other shards too. No write is lost: run servers under a supervisor, have at least three,
and drop the table or start a server with a larger heap if `refloat status` lists a quarantined shard.

## What is cured, and what is not

A shard that kills its servers after it has opened used to be given the last live server too. Now it falls under [the same rule](bug-quarantine-kept-harmless-shards-offline.md) as one that kills
them while they open it: after eight crashes in a row the last server is spared. Under a supervisor, and with three servers or more, either kind soon kills only servers that have nothing else.

Using up servers that stay down cannot be cured. A culprit's victims look exactly like heirs that fail by chance, one after another, which the brief allows, and that shard must be back within 60 s.
Whatever number of crashes ends the tries, a harmless shard that meets so many stays offline. We chose eight, and only for the last server.

The case of two servers could be cured, and was not tried. A shard is singled out by being the only one that was on all of the last victims. With two servers, all of a dead one's shards go to the other, so none stands out.
The coordinator would have to divide them on purpose once the victim is back.

**Test.** `QuarantineTest.evenWithTwoServersAShardThatKillsThemAfterItHasOpenedSoonKillsThemAlone` is marked as a known bug.
