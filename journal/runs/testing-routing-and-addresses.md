# An independent test of the client's routing and of learned addresses

The tester wrote neither [the routing](../decisions/client-routing.md) nor [the learning](../decisions/learning-addresses.md). Every run on real processes was of `188a30c2`, before the fixes below, on four busy cores.

## What broke

No write was lost or applied twice, and no effect was misreported. Five lesser faults were fixed: [a row's timeout ended a whole long batch](../bugs/long-batch-overloaded-its-client.md), and [four readers of addresses had not followed the change](../bugs/learned-coordinators-were-second-class.md).

## What held

| trial | result |
|---|---|
| 15 threads on three clients, with timeouts of 0.7 to 20 s and 1 to 8 MB of memory. Every write is its own counter. Interrupts every 150 ms, callbacks that block, cancelled pages, 46 closes, 24 remade tables, 66 splits, 4 kills and 4 pauses | Of 209,820 writes, each acknowledged one of the lasting table was there once, none that had "no effect" was there, and rows kept their order in batches. 250 scans were whole. No future hung, and the clients' counts ended at zero |
| With TLS: a rack swapped, its coordinator's peer restarted, and then all other machines and catalog members replaced at new addresses. Then `machine restart` of each role | None of 41,103 increments and reads failed, nor any of 8,858 batches. The longest wait was 1.3 s. A client that had been idle throughout still worked |
| `status` with a list that is half stale, and all stale | It finds the others; it fails and says that nobody answers |
| Another cluster's coordinator at a retired address, as a standby and as the active one | The running client ignored it. A new one refused unless most of its list, or an id, chose the right cluster |
| The planted bugs `wide-row-torn` and `tombstone-cuts-row` | Caught at seeds 33 and 83. They used to be caught by seeds 8 and 58 |
| The outside check of the promises, `rows-crashes` with 100 s of faults | All held |

## A wrong verdict of the outside check

`rows-impatient` found nine rows that no order explained. In each, a caller had given up on a change, and the row's next change in that batch had a condition that was not met. Those nine were the only rows of the run with such a pair.
The judge takes a read as soon as it fits, and counted the unmet condition as one. That barred the change before it, which had in fact been applied. With such a step tried in every place like a write, a second run of that seed held. [Another tester has confirmed that](promises-at-the-close.md#two-changes-of-the-judges-checked).

## The gateway's dropped answers

A program that sends 21,000 calls through a gateway had once lost 7,005 at once, to "Channel shutdownNow invoked" on its own connection. By reading, only `PeerPath` can do that there: it replaces a connection that stays silent while a new one answers, which a starved machine can fake.
The routing has no part in it, and Google's clients do not use `PeerPath`. But this is not shown: the program held with the gateway paused four times for 2 s, and again on one core.
