# Separate machines at version 8

## The questions

[The last runs on separate machines](separate-machines-with-quick-verdicts.md) left these open, and one machine cannot answer them.

1. On a real network and with production's compilers, what do two settings gain by themselves: one reader for each short tail, and a low priority for compilers? That needs the cluster of thirty.
2. What does the loss of a real zone cost, with 2 ms between zones and both leaders in it? Twelve of the same machines will do.
3. How long are the silences of healthy racks over half an hour?
4. Does the blackout, a maximum over 560 heirs, hold at 600 servers, with data at rest, and with both leaders? The cluster of thirty tries the same scripts first.

All machines were virtual, on shared hosts, and differed much in speed. A round trip took 2 to 3 ms, through a tunnel that used 1.3 to 1.6 of a busy machine's own cores. Each fault was a cut of the network.

## What failed

- **Every target for the blackout is missed.** At 600 servers it was 2.76 s, where the target is 0.5 s. With both leaders it was 11.9 s as measured, and no better than the 6.0 s of the last such run even if two suspect readings are left out.
- **A zone on machines of four cores broke the 60 s,** before its fault.
- **600 servers never had data at rest,** and only one of their three losses had its writes checked. No check found a lost write or a wrong answer.

## 600 servers

There were 185 machines of eight cores: 140 with four servers and a file node each, 20 in the lost rack with two servers and a file node, 20 for the load, and five for the catalog and coordinators. The nodes ran `1f0dc719`.

    refloat drill rack-loss --fault outside --lose-rack lost --shape full --servers 600 --warm-up 45s --observe 5s ...

| seed | what is lost | result |
|---|---|---|
| 8231 | the rack, with 90 GB of log | **The drill hung** before its fault, and we cut the rack anyway, by mistake. By the coordinator's log all shards served 1.7 s after the verdict. Nothing was checked |
| 8232 | the rack, with 93 GB of log and 826 million edits | **2.76 s.** Half of the 16,000 shards were back after 1.34 s, and 99% after 2.08 s. No healthy server was evicted. 1,244 million writes were checked, and none was wrong |
| 8233 | nothing, with `--data-mb 5` | **Stopped.** A flush made 2,300 files a second, so the seven flushes of 240,000 shards would have outlasted our budget |
| 8234 | the rack with 3 GB of log, the active coordinator and the catalog's leader | **11.9 s.** The writes were **not checked**: the drill was to make a second loss, but had not moved the shards back after two minutes, and we stopped it |

| seconds from the fault, seed 8232 | first | last |
|---|---|---|
| server is declared dead | 0.39 | 0.39 |
| log is fenced | 0.80 | 0.92 |
| heir has its command | 0.95 | 1.33 |
| heir has read the logs | 0.95 | 1.72 |
| heir has opened its shards | 0.95 | 2.59 |
| shard is back | 0.99 | 2.76 |

The probe took 0.58 to 0.85 s with no fault, and the cut itself was spread over 0.14 s. In the run before, half of the machines were over two thirds busy, and the load machines nearly nine tenths.
So this cluster could not have shown half a second. But the first second is ours: each step before the opens takes several times as long as with thirty servers. [The last run at this size](earlier-benchmarks.md#tidewells-size-on-188-machines) fenced in 0.1 s, so **that step has become slower.**
Its blackouts were 3.06 to 5.16 s, of which detection took 1.75 s.

The drill still reported seed 8232 as failed, because five members' clocks were known only to 5.2 to 5.7 ms, and it allows 5. Its check of order was that much less sharp.

**Its figures for bystanders are bad, and we do not trust them.** The p99 was 137 s, and had been 19 s before the fault. Seven of the twenty members saw no wait over 2.6 s, and none had more than 0.4 s of requests unanswered at any time that we sampled.
Waits count from when a request was due. We think that the one thread which writes expiring cells, a hundredth of the load, fell behind: it slept for zero time after each row, which gives up the processor. It no longer does, but no later run at this size got as far as its figures.

In seed 8234 the catalog's leader was on a machine of another rack, which we cut too. A new one led 0.33 s after the verdict, yet the servers were declared dead only 2.9 s after the fault. We lost the new coordinator's log, and do not know why.
The shards of 38 servers were back 4.5 to 6.6 s after their loss. One member timed the other two only once the cut had ended, and that made the 11.9 s.

### What else it showed

- The drill sent the map of 224,000 shards to nineteen members in one message each. None ever arrived, and they were sent again for ever. Members now exchange long lists in pieces. The later runs had a simpler form of that fix.
- Creating the table of 240,000 shards took 20 s, and in the first run **cost the coordinator its term.**
- Healthy machines were suspected often: the first run's coordinator prepared over 900 fences in nine minutes. Each costs a writer a new segment.

## Thirty servers

The cluster was [the same as before](separate-machines-with-quick-verdicts.md#the-cluster-of-thirty). Every write was checked in each run.

### Two settings, each alone

These took turns on a build that recovers as version 7 does, with `--log-mb 512 --warm-up 75s` and the seeds 8201 and 8202.

| setting | blackout, s |
|---|---|
| as shipped | 1.33, 1.40 |
| every heir reads the whole tail (`--short-tail-kb 16384`, an option of the coordinator) | 1.30, 3.14 |
| compilers at a niceness of 15 | 1.25, 1.25, and 0.85 on a slightly later build |

That is two runs each and not three, because we turned to [the fence](../decisions/extending-short-copies.md), whose 0.03 to 0.55 s hid both effects. One reader for each tail stays.
The low priority was not taken: on saturated cores it starves the compiler, so a node that restarts under load stays slow.

### Repeated losses

| build | log, MB | seed | four blackouts in a row, s | half of the shards were back after, s |
|---|---|---|---|---|
| before this version's tuning, with the low priority, on servers that had recovered once | 64 | 8204 | 0.61, 1.21, 0.95, 0.95 | 0.43 to 0.70 |
| `91f3fc2f`, as shipped | 256 | 8205 | 1.94, 1.34, 1.16, 0.86 | 0.52 to 0.65 |

The drill reported seed 8205 as failed, because twice a lost server had flushed a part of its log while we waited to cut it.

### Half an hour, and then both leaders

Seed 8221 had 100 MB at rest on each server, half the usual load and the low priority, before this version's tuning. In 29 minutes **no rack or machine had a verdict, and nobody was evicted.**
Twelve of the fifteen racks were suspected at some time. Their longest silences were 133 to 333 ms, and 44 logs were sealed for nothing. Eleven were silent for at least as long as a verdict needs, so the margin is thin, and rests on the other observers and on limits that stretch.

We then dropped the page caches, and cut a rack that had both leaders. The blackout was **1.27 s**, and all 135 million writes were there. The drill reported a failure, because one lost server had flushed a part of its log in that half hour.

## A zone

Each of three zones had four machines with a server and a file node. Three of them also had a catalog member, and one a coordinator. A round trip between zones took 5 ms, 300 clients made the load, and the lost zone had both leaders.

    refloat drill rack-loss --fault outside --lose-rack c --shape zones --clients 300 --warm-up 45s --observe 5s ...

| cores of a machine | seed | all shards open, s | blackout, s | bystanders' longest wait, s |
|---|---|---|---|---|
| 4, before this version's tuning | 8211 | 6.85 | **23.4** | 22.3 |
| 8 | 8241 | 1.09 | 1.82 | 0.99 |
| 8 | 8242 | 1.43 | **2.63** | **1.93** |
| 8 | 8243 | 0.81 | **2.19** | **1.49** |

The targets are 2 s and 1 s, so two runs of three miss both. A new coordinator was active within 0.4 s, and about half of the time passes after the opens. Every write was checked.

On four cores one slow machine, which also had a coordinator, could not carry its part of the load. **Its rows went unanswered for 62 s** while the logs were being filled, and it fell behind again after the fault.
Its shards were not moved away. That is [T1](../bugs/chaos-on-two-cores-has-no-slack.md) on a single machine. With 300 clients a server needs a whole core for 1,700 writes a second, where two clients need 0.44 for twice as many.

## What is not answered

Data at rest, repeated losses and bystanders at 600 servers, why both leaders cost so much there, and thousands of connections for each server. The three clusters took 939 core-hours, of which the hung drill wasted about a quarter.
A run with 120 servers first would have cost a tenth of that, though its map might have been small enough to pass.
