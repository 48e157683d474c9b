# A new leader of the catalog: one recall, and no warming

## The problem

For two seconds a new leader says that its record of lengths may lag, so [every seal asks every file node](../bugs/two-old-disks-look-like-a-shorter-log.md#keepers-while-the-catalog-is-down). Only the seals of one millisecond shared a round.
A study of a rack's loss with both leaders counted 5,200 to 15,600 such calls. It also found that a member which had never led used 4 to 6 s of processor time, where one that had led used 1 s.

## One recall

A round now waits, for up to 40 ms, until no other seal of that client is still hearing its copies (`LengthRecall`). Each seal then waits for the shared answers by its own number of witnesses. Before, the whole round went by the fewest, which would have cost all logs 3 s for one.

Forty live logs were fenced straight after an election, among 300 file nodes on eight busy cores:

| | calls | all forty fences |
|---|---|---|
| before (`6decae1f`), while a build shared the cores | 11,396; 13,800; 7,500 | 5.2, 4.9, 0.9 s |
| after (`e5f273d0`) | 300; 300; 600; 900; 578 | 0.36, 0.38, 0.29, 0.81, 0.34 s |

A coordinator that takes over makes one more round before that, for its own log.

| option | verdict |
|---|---|
| No recall when two witnesses have spoken | Not built. Two machines that were restored with their memory are then believed, which the fault model says they are not |
| Join a round that is under way, or begin it with the mark | Not built. A length that reached its keepers between the round and the revocation would be missed |
| Ask only the keepers of the segment's nodes | Not built. They change with the list of nodes, and the sealer does not know the list that they were told by |

## No warming

The plan was for file nodes to send some heartbeats to the followers, which would run the real handlers. No warming can do better than having led, so we measured that first, with 450 file nodes and five elections in a row:

| the successor | answers after | its processor time until a second later | a mark in that second: median |
|---|---|---|---|
| has never led | 532, 428 ms | 2.6, 3.0 s | 8.6, 11.2 ms |
| has led | 495, 478, 537 ms | 1.0, 1.3, 1.0 s | 5.7, 10.2, 9.0 ms |

The first two of the fences above also met cold successors, and the other three warm ones. So a cold one spends 1.7 s more, over half of it in the compiler's threads, and no wait showed it. Where members share saturated cores with the coordinator, as in the study, that time is taken from the recovery. A member with cores of its own has them to spare.
Warming would add calls to every file node for ever, and a second way through the leader's code. It was not built.
