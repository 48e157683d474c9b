# What the file service does when a rack falls silent

## The problem

[The detector](detecting-a-lost-rack.md) suspects a rack after 80 ms, but the catalog calls a file node overdue only after 750 ms, and an election took up to a second. Until then fences and placement waited for the dead.
A standby's new log took 1.6 s, since each spare in turn waited for a silent node. Each fence made three calls to the catalog, and some fifteen to file nodes.

## What was built

`SharedStorage.hint` gives a client the whole list of what is suspected and lost. It changes only whom the client waits for. `HintTest` gives every client random hints while zones fail.

- A hinted node counts as silent for seals, reads and placement.
- A live log leaves it at once, even when idle. It goes down to two copies only on the verdict. For a second it replaces no spare while it has a usable one, which leaves the catalog to the fences.
- A log that is made under a hint returns with its first segment.
- The catalog's followers call a hinted leader, and stand after 50 ms without an answer (`EarlyElection`). The trial vote and its nonces stay.
- Fences that begin within a millisecond share two commands of the catalog, and one call to each file node (`FenceCalls`).

## What each gained

Five file nodes and five members ran as new processes on three cores of an overloaded machine. The leader's rack was stopped, and the hint came at 80 and 200 ms. A client then made a log and fenced 40, while four other logs appended.
The variants ran in turn. These are the milliseconds of all three rounds.

| | the catalog answers, from the fault | a new log's first append | 40 fences | the other logs' longest append |
|---|---|---|---|---|
| No hint, no batches | 387, 563, 320 | 364, 263, 231 | 584, 515, 326 | 303, 204, 51 |
| The hint | 309, 296, 272 | 85, 71, 53 | 408, 400, 455 | 77, 91, 100 |
| The hint and batches | 301, 247, 270 | 41, 49, 54 | 182, 143, 206 | 66, 49, 47 |
| The floor, at 1.5 ms a round trip and 1 ms a sync | 140 | 14 | 10 | 30 |

The first column is the election's gain, the second that of placement and the early return together, and the third that of batches. Standing to leading took 70 to 110 ms, against a floor of under 10.
We take the distance to be cold code on busy cores, but did not profile it. Without the start-up cache the catalog answered after 0.4 to 0.6 s, and once 1.8 s, so the training run now has an early election.

`rack-loss --shape zones --with-leaders` was cut down to 6 servers, 180 shards and 150 writes a second, which still nearly filled those cores. Every answer was right.

| | elected | the last shard is back | bystanders' longest wait | p99 before the fault |
|---|---|---|---|---|
| `--only-count-verdicts` | 0.87, 0.73 s | 6.4, 8.6 s | 1.09, 1.18 s | 0.30 s |
| As shipped | 0.23, 0.29 s | 2.3, 2.3 s | 0.89, 0.98 s | 0.11 s |

That misses the 2 s for a zone, and the bystanders' half second. The two rows also differ by the detector itself, and the machine was busier for the first.

## Choices

| question | answer |
|---|---|
| Elect on the verdict, or on suspicion? | On suspicion, so that the election overlaps the wait for the verdict. A false one needs a silent rack and a majority whose own calls go unanswered, and costs one election |
| Who stands? | The longest log, and then the next every 100 ms. At 50 ms a second candidate deposed the first, whose cold election was still under way. A member that has given its vote waits longer still |
| One call at a time, as for lookups? | Not for fences. The first would go alone, and a lost call would hold up all the rest |
| Does `RevokeMany` read disks? | No, or one restarted node's slowest copy would delay every answer. What it cannot answer from memory is asked again alone |

## What went wrong

- At first *every* new log returned with one segment. `LogWriterFaultsTest` and `SlowDiskOfThreeTest` failed, since such a log cannot yet leave a rack without the catalog. So only a hinted one does.
- With the hint, other logs sometimes waited 0.5 s, twice as long as without it. The likely cause was reproduced in `HintTest`: a log left a node that was merely slow for a spare in the lost rack, and then needed the catalog for another. It no longer takes that spare.
