# An independent test of the request path at version 13

A tester who wrote none of it read merged calls, direct sockets, ticks, shared reads and the pace of bulk work. The runs were on three real servers with TLS, on four cores of a very busy machine. **No answer was wrong.**

## On real processes

Each client sent futures: increments by random amounts, whose sums it checked; increments of one hot row; puts to a missing family; values of up to 256 KB, which it read back; and bursts of like and unlike gets of the hot row, which had to show all that was acknowledged. All had one caller and table, so that their writes could be merged. Another thread kept closing clients with writes under way.

| case | result |
|---|---|
| Twelve clients for 35 s: six of this build, three of `421a3865`, and three on the JDK's TLS with keys limited to 64 KB | 45,000 answers, all right |
| Eight of both builds, while one server was killed and started, and another stopped for 1.2 s and for 7 s | 39,000, all right, and each increment was applied once |
| Four of this build for 15 s, on servers of `421a3865` | 7,400, all right |
| 300,000 futures at once on one core | None refused, in 10 s; the older client took 12 |
| 35 clients at once with 300 descriptors | All right |
| Clients one after another with 300 descriptors | [The 27th could not connect](../bugs/second-connections-kept-the-last-descriptors.md) |

Reading found [a paced call that outwaited its timeout](../bugs/a-paced-call-outwaited-its-timeout.md), and [three faults around slow servers](../bugs/slow-servers-were-refilled-between-spells.md).

## Tests, with their fixes taken out

| taken out | fails |
|---|---|
| the pace | three of `BulkPaceTest` |
| the refusal of futures; one wake for a queue | one and two of `BusyThreadTest` |
| shared reads; the comparison of selections | one of `HotRowTest` each |
| retries counting as offered | one of `SheddingTest` |
| slow servers left out of plans | one of `RecoveryTest` |

## Not tried

Grants, limits and wrong clocks within one merged call were only read: each change keeps its own call's rights, and a limit is its caller's. `MergedTenantsTest` has since staged grants, roles, a gateway's callers, pauses, rates and space in one beat, and found nothing. Two of its cases fail if calls of different callers are merged. Also only read was the release of a merged call's memory. Key updates were asked for, but not counted.
Nothing here had a full socket beyond `DirectSocketTest`, a tunnel, an expiring certificate, or enough writes for a client to tick for long.
