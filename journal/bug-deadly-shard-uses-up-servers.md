# A shard that really kills its servers can use them up

Id: K27. Status: open.

## What a user sees

If some other bug makes a shard crash whichever server has it, and nothing restarts crashed servers, it takes one server after another: all but the last, or in a cluster of six or fewer perhaps all (eight, if it crashes them only after it has opened; and with two, each crash interrupts the other shards too).
A harmless shard whose last five heirs crashed while they opened it looks the same, and stays offline for as long as only one server is left. No write is lost: run servers under a supervisor, have at least three,
and drop the table or start a server with a larger heap if `refloat status` lists a quarantined shard.

## What is cured, and what is not

A shard that kills its servers after it has opened used to be given the last live server too. Now [the last server is spared](bug-quarantine-kept-harmless-shards-offline.md) after eight crashes in a row,
or after five for one that kills them while they open it. Under a supervisor, and with three servers or more, either kind soon kills only servers that have nothing else.

Using up servers that stay down cannot be cured. A culprit's victims look exactly like heirs that fail by chance, one after another, which the brief allows, and that shard must be back within 60 s.
Whatever number of crashes ends the tries, a harmless shard that meets so many stays offline. We chose five, and only for the last server.
Three is too few: that is the bug C8, with five servers of which four fail. With five, two servers have died that were given nothing but this shard.

The case of two servers could be cured, and was not tried. A shard is singled out by being the only one that was on all of the last victims. With two servers, all of a dead one's shards go to the other, so none stands out.
The coordinator would have to divide them on purpose once the victim is back.

**Tests.** In `QuarantineTest`, `evenWithTwoServersAShardThatKillsThemAfterItHasOpenedSoonKillsThemAlone` and
`aHarmlessShardIsBackInTimeEvenIfFiveHeirsCrashAndOnlyOneServerIsLeft`, with its twin for seven heirs, are marked as known bugs.
