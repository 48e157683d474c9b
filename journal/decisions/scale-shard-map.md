# A thousand clients follow the shard map

**Problem.** We found this by reading and arithmetic. The old code was never run with 1,000 followers, so there is no
measured "before".

- Each follower's call was a watch on the core's thread, which picked out the shards that had changed since *its*
  version. Followers drift apart, so at 2,000 operations a second few could share an answer: followers times changes, on
  the thread that also hears heartbeats.
- A whole map was one message of about 37 bytes a shard, encoded for each caller: 9 GB at once for 1,000 newcomers, and
  37 MB of a limit of 64 at a million shards.
- A client applied all 16,000 routes of a rack loss in one turn of its lock.

## What we built (`64673ae`)

- **One feed for each table** watches the core, in rounds. A round is packed once, on the feed's thread, and everyone is
  sent those bytes. The last 4 MB of rounds are kept for those who lag.
- **The rest between rounds grows with what was just sent:** 0.1 ms a reply and 2 ns a byte, from 5 to 500 ms. So twenty
  clients hardly wait, and a thousand hear of a shard once where it changed three times.
- **Long news goes a page to a call**, so a client has one page on its way, and a slow one holds up only itself.
- **Newcomers and strays share a read** of the state. News that goes further back than one needs is harmless, since each
  shard comes with its range. That is also why a follower can join the feed at any version.
- A client unpacks and builds routes outside its lock, and takes the lock for 256 at a time. We did not measure that alone.

One run of `./refloat drill fleet` (600 stand-in servers, 240,000 shards, 1,000 followers), profiled, on a busy machine.
Bytes and CPU are the whole coordinator's, and every follower ended with the right map.

| phase | seconds | sent | CPU of the core's thread |
|---|---|---|---|
| at rest | 5.0 | 3 MB | 0.8 s |
| 1,000 followers start at once | 3.1 | 3,042 MB, or 13 bytes a shard and follower | 0.5 s, no more than at rest |
| a rack is lost; all followers know 0.74 s after detection | 2.3 | 180 MB | 0.7 s |
| 2,389 operations a second | 15.3 | 1,873 MB | 11.6 s |

Bytes still grow as followers times changes, since each is told of each. Only relays would lift that.

## Reasoned, not built

- **A format of our own**, with no range when only the owner changes. It would save perhaps half of a rack loss's bytes
  over zlib, but needs an index by id in every client, and news would suit only the one version that it was made for.
- **Pages read from the live state**, with nothing kept. They would be of different versions, and older news applied
  over a newer page can leave a gap.
- **Serving newcomers a kept map plus the rounds since.** It would spare the core a pass over the table, but `shards`
  must show an operation that has just ended.

## Finding the active coordinator (`8319073`)

Whoever had a call open asked every standby five times a second, and 25 times once the active one was lost. Clients
always have one open. For 1,600 callers that is up to 40,000 calls a second on the standby that is taking over. A standby
now holds the question for 2 s, and answers when it takes over: about 800 a second, lost or not. These are counts from
the constants, not measurements.

## A race that the change uncovered (`bf2e7b4`)

The new calls shifted a test's schedule, and `oneLogThatCannotBeFencedHoldsUpNoOther` failed. Of two servers killed
together, the second was given the first's orphans, in the 2 ms between its broken connection and the refusal that
proves it dead. That happened in 194 of 400 seeds; the test's one seed had been lucky. A server whose connection has
broken now gets no shards until it is heard again: 0 of 400, with the test unchanged.
