# One held call for all of a client's tables

## The problem

A client held a call for each table that it had ever used, and renewed each every 3 s (U2). Fifty idle clients with 1,000 tables each made some 17,000 calls a second while nothing changed.
A test program found the coordinator at 1.3 cores, and a killed server's row back after 5 to 6 s and not 0.2.

## Options

| option | verdict |
|---|---|
| Hold calls for longer | Not built. The load still follows clients times tables, and a dead link is noticed later |
| Forget tables that are not used | Not built. It does nothing for a gateway that uses them all |
| One call that lists every table and version | Not built. Each renewal still costs 1,000 look-ups |
| Tell each client which tables changed, and let it ask for each | Not built. A server with shards of 500 tables would cost 25,000 calls in each round |
| **A session, in which the coordinator keeps each watch until it has news** | Taken |

`WatchMaps` only carries the requests and replies of `WatchMap`, so feeds, pages and versions are as they were. A client sends a watch again only when it has been answered.
The session is soft state. If a call was sent twice, the count of answers does not add up, or the coordinator has forgotten the session, the client makes all its watches again in a new one.
A client with one table still makes plain calls. So does one whose session is refused, for 30 s, which is how it works with an older coordinator.

## What it gained

Three servers, their storage and the 50 clients shared three cores of a busy machine. There was one run of each build, and the builds differ by other changes too. The old one's recovery ran beside a build, so we give no figure for it.

| idle clients | the coordinator's cores before | now |
|---|---|---|
| 0 | | 0.16 |
| 10 | 0.44 | 0.14 |
| 30 | 1.13 | 0.18 |
| 50 | 1.23 | 0.16 |

That is the floor: the clients' 17 calls a second do not show. A killed server's row was back in 0.9 s with them, and in 0.2 s without. We did not trace the rest. Each client is told of some hundreds of tables, on the same three cores.
In `ManyTablesTest` a client with 30 tables makes about 10 calls in 30 s, where it made 300.

## What is left

- Older clients cost what they did.
- After a takeover each client sends every watch once more, 128 to a call.
- Sessions hold one watch for each 2 KiB of the heap, a figure that is estimated. Beyond that clients go back to plain calls. Nothing sheds a storm of new connections yet.
