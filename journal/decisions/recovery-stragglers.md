# Heirs and splitters that creep: one rule

**Problem.** A server can answer every call and still do almost nothing, because its link or its processor is slow. Two rules had grown for that, one
incident at a time.

- The coordinator took an open away after 30 s, but not while over a third of the servers had opens and this one moved at all. With one of two heirs
  creeping, the orphans were still away after 60 s in virtual time. Even one heir creeping alone cost 32 s.
- An heir left a splitter by four limits, of 3, 10, 13 and 20 s. If all of its splitters crept, it waited for ever, however quick its own path to storage was.

**The rule now** is in `StragglerRule`: give up when the work has taken a grace period plus three times what the median peer takes. Peers that are still
at work count with their time so far, so when all are slow nobody is late. The six durations are gone, and the grace periods come from `Timeouts`.

## Who the peers are

**For a splitter** they are the other splitters, and the heir itself. Once a fetch has taken the 3 s of grace, the heir reads one stretch from storage only
to time it. It multiplies that by the number of rounds that it would need for the stretches being fetched. If the network is full that read is slow too, and
the heir stays. The price is one extra stretch for each heir, in recoveries that are slow anyway. A recovery in which every fetch takes under 3 s pays nothing.

**For an heir** they are all the other live servers, and the grace is 5 s, which lets it first get past a splitter. We went through three wrong versions on paper.

| version | what was wrong |
|---|---|
| Compare times alone | The heir of a [hot shard](recovery-hot-shard.md) needs 21 s where its peers need one. It would lose the shard at 8 s, and so would the next |
| Compare only with servers that have opens | Two creeping heirs among 600 servers would excuse each other |
| Count a peer only up to its last progress | On a full network no heir sees a whole stretch for many seconds, and all would be given up together |

So servers now report their progress in bytes. An heir is allowed the time that the median peer would need for the bytes that it has done, and an
idle server counts as having needed no time. Peers with next to no work show nothing about speed, so 3 MB/s is assumed at least. Each further heir of a shard gets
twice as long, in case the judgement was wrong, and the shard does not go to another server that has just lost one. An open that shows no progress at all for 30 s
is begun again, whatever the peers do.

| in virtual time (`SlowServersTest`, `InheritanceTest`) | before | now |
|---|---|---|
| one of three heirs creeps | 30 s | under 7 s |
| one of two heirs creeps | over 60 s | under 7 s |
| three of six heirs creep | 30 s | under 7 s |
| one heir has 21 s of honest work | kept | kept |
| all heirs need 45 s | kept | kept |
| all splitters creep, and the heir's storage is quick | 26 s or more | under 4 s |
| all splitters are slow for 40 s, and so is the heir's storage | left after 13 or 20 s, by the old limits | kept |

If most of the servers creep, nobody is blamed. That is the same principle by which the failure detector works.
We have not repeated the run on [a throttled network](scale-slow-splitters.md) with the new rule.

## A new table, and a server that is briefly late

Placement passes over a server that has not been heard for a second. That is right for orphans. For a new table it meant that a pause of a second left the
server without any of the table's shards for good, and the drills hid that by making the table again. Now a new table's shards are shared among all live servers, and the
share of a late one waits up to 5 s for it. By then it is back or dead. Giving it the shards at once would have been simpler, but a server that
has lost the catalog must be given none.
