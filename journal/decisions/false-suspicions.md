# Bursts of false suspicions, and verdicts that never came

## The problem

[With 600 servers](../runs/where-the-time-goes.md#600-servers-two-losses-without-clients) the coordinator sealed 346 healthy logs in one second, and a rack that was really cut off got no quick verdict.
The logs did not say why. So `LargeDomainWatchTest` runs the real watch among 750 simulated nodes, in 15 racks of ten machines. It showed both faults, in several ways each.
We cannot tell which of those ways the real cluster took.

## Two causes of bursts

- **The coordinator reads its echoes slowly.** Each miss makes it probe the whole machine or rack, so 105 probes a round become 750, and its buffer drops most of the echoes.
- **Many machines stall at once,** as in a flush of the whole cluster. [Tripling their limits](after-the-opens.md) still sealed logs after 0.2 s, and evicted servers after 0.5 s.

By reading, stalled observers and a coordinator that is paused as a whole seal nothing. A suspicion never waited for observers, and a round in which most racks are silent never counted.

## The rules

| | rule | its price |
|---|---|---|
| A | A machine is suspected three rounds before its verdict is due, however long its limit is | Where limits are stretched, others hear of a lost machine up to 0.2 s later. Its verdict is no later |
| B | A round counts against no machine while those that have just fallen silent are in three racks, and outnumber the racks | If so many really fail at once, the usual 2 s apply |
| C | For five rounds after such a one, or after a blind one, a suspicion is passed on only once an observer has seconded it | A real loss in that time has two rounds less of its head start. Its verdict is no later |

The cells count healthy servers that were suspected, of 600, and in brackets those that were given up. Each is one seed.

| | before | only A | only B | all but A | all but B | all but C | **all** |
|---|---|---|---|---|---|---|---|
| echoes are read at 1,000 a second, for 1.5 s | 268 | 172 | 136 | 0 | 0 | 240 | **0** |
| at 2,000 | 152 | 32 | 20 | 0 | 0 | 0 | **0** |
| at 4,000 | 36 | 0 | 36 | 0 | 0 | 0 | **0** |
| at 9,000 | 20 | 0 | 16 | 4 | 0 | 4 | **0** |
| 3% of the machines stall for 0.1 to 0.35 s | 16 | 12 | 12 | 16 | 12 | 12 | **12** |
| 10% | 20 | 4 | 20 | 20 | 0 | 0 | **0** |
| 60% | 80 | 4 | 4 | 4 | 4 | 4 | **4** |
| 10%, for up to 0.8 s | 56 (24) | 32 (16) | 52 (16) | 56 (24) | 28 (24) | 28 (24) | **28 (24)** |
| 60%, for up to 0.8 s | 256 (104) | 156 (108) | 8 | 4 | 124 (104) | 4 | **4** |

The two columns with one rule are from a first version of the test, whose draws differ a little.
A lost rack or zone is suspected after 66 ms and given up after 167 in every column.
A few machines that stall alone still cannot be told from lost ones. They are sealed behind, and evicted after 0.17 to 0.5 s.

| what lost | why |
|---|---|
| Shuffle each round's probes, so that a full buffer does not always drop the same racks | We expected most from this. By itself it made 304 and 172 of the first two rows, and nothing of it was kept |
| Count for B and C only the machines that may yet get a verdict | Under heavy loss most silences begin raggedly, and are dismissed at once. The first row stayed at 204 |
| Seal only when an observer has seconded | Not built. It would take 66 ms of the head start from every real loss |

## Three ways to miss a verdict

Each left a lost rack to the usual 2 s. [Asking twice](detecting-a-lost-rack.md#asking-twice) covered none of them.

| case | fix | verdict now, ms |
|---|---|---|
| The three observers say nothing, or do not hear the coordinator within their 50 ms. All coordinators asked the same three, once | The next three are asked every five rounds | 334 |
| An observer's answer to the first question comes after the second was put, and dismisses that | An answer names its question (`Inquiry`). The rack's own answer to a call counts whenever it comes | 244 after the cut is whole |
| The cut reaches a machine without a file node last, such as a coordinator's. The rack's silence then did not count as sudden, and it stopped the count for its suspected machines too | It counts as sudden if one of its machines is suspected, and it fell silent within half a second | 184 after the last machine |

A cut that some observer has not met by the second question, 0.23 s in, still gets the usual limit. Asking for longer would give a rack behind a firewall for datagrams a dozen chances to be evicted.
None of this has run on separate machines.

## A suspicion amid a recovery

At 60 servers on 15 machines, one of the heirs' machines stalled for about 0.1 s, 0.7 s after a rack's verdict. Its four logs were sealed, and the other heirs were sent drafts of its 1,600 shards while they were still opening the real orphans.
That is no chance: a recovery fills the heirs' machines. A stall of 0.17 s would have evicted four servers at the worst moment.

A silence that begins while a rack counts as lost, which is for 4 s, now gets the longest limit that noise can give. A rack is then suspected after 0.2 s, a machine after 0.4, and both are lost after 0.5.
In `LargeDomainWatchTest` a stall of 380 ms seals nothing, where it evicted the machine. **The price** is that a second real loss within those 4 s is found 0.33 s later. Racks that fall silent before the first verdict, as a zone's do, are not affected.

## A coordinator in a rack of its own

One or two processes that fall silent may only be pausing, so such a rack got no quick verdict, and its standby waited 1.5 s. That matters only if servers are lost at the same time, since no request needs a coordinator.
So a rack without a file node now counts as sudden if it falls silent within two rounds of a rack that does. `DomainWatchTest` finds both after 0.2 s, and leaves the lone process alone through a pause of a second.
The price is that a lone server's pause which begins within 66 ms of another rack's loss can evict it.
