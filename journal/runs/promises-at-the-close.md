# The promises at the close

A tester who wrote none of the code brought [the list](../promises.md) up to date, recorded clients' requests while nodes failed, and held the record against the list. The check shares no judge with the drills.

**No write was lost, doubled or torn, and no read was stale, in any run that was judged. But the check is incomplete.** The host took a quarter to a half of the processors' time during most runs, and most of those broke the 60 s.
So they neither show nor rule out a slower recovery. That holds for [the last build](#the-last-build) too.

## The manual's cut

The pages for users and operators, but for those on alerts and monitoring, were read against `1a32da05`. No guarantee had become weaker, and no upgrade step of 0.1 was lost.
Ten items, mostly limits, were left only in the journal, and are back. The least rate of a limit, 1,000 a second, had never been in the manual.

## The crowd

The [earlier crowd](promises-at-version-13.md) was not kept, so this one was written anew, with the same idea: each of a row's 31 writes leaves marks of its own.

- One process has 180 Java clients and 20 connections through HBase's API, of five callers. They start 910 calls a second on the same rows, and one client in seven gives up after 2 s.
- Pauses, rates, low priority and a limit on space come and go, beside splits, merges and moves. A sixth caller floods at up to 20,000 writes a second.
- A schedule backs a table up every 8 s and keeps 60 s. Restored backups are judged as reads, from the time in their name.

Eighteen violations were planted in a real record, one at a time. Each was caught under its own promise, and under no other.

## The runs

Each has 19 processes or more in five racks. *Stolen* is the share of its cores' time that the host took. In the first four rows with no figure it was not recorded, and samples showed up to 57%, from about two minutes in.

| build | scenario | seed | cores | stolen | acknowledged writes | faults | longest outage | verdict |
|---|---|---|---|---|---|---|---|---|
| `69d2b526` | `rows-impatient` | 778331759 | 3 | | 20,523 | 25 | 16 s | **broken:** operators waited over 120 s, and the last cold start took about 100 s |
| | `racks` | 173442825 | 3 | | 84,792 | 21 | 185 s | **the 60 s broken** |
| | `power` | 209692844 | 3 | | | | | **the 60 s broken.** Its answers were not judged within its 15 minutes |
| | `starved` | 687667888 | 2 | | | | | the same. Its first cold start, before the host was busy, took 56 s |
| | crowd, one kill | 316327728 | 4 | | 33,209 | 2 | 10 s | held, before the host was busy. One request waited 32 s |
| | crowd, racks | 711278517 | 6 | 36% | 62,192 | 8 | 68 s | **the 60 s broken** |
| | crowd, floods | 482110676 | 5 | 31% | 109,833 | 7 | 162 s | **the 60 s broken,** and one misleading code |
| | crowd, power cuts | 532339916 | 5 | 28% | 41,807 | 5 | 133 s | **the 60 s broken** |
| | `rows-crashes`, 90 s of faults | 702430763 | 5 | 26% | 10,578 | 10 | 37 s | held |
| | `starved`, 60 s of faults | 819457124 | 2 | | | | | **the 60 s broken.** Stopped before its answers were judged |
| `c24cb7e7` | crowd, racks and floods | | 5 | | | | | both stopped for CI, with no verdict |

Where the 60 s broke in the first two rows, the scan after the last power cut timed out too, so that cut's effect on the data was not seen. The crowd's scans all completed, and 13 restored backups were whole.

**Why we blame the processors.** Separate clusters lost their catalog's leader in the same minutes. Collections in heaps of 256 MB took up to 2.6 s, and a loop in Python took four times its processor time. That is the open bug [T1](../bugs/chaos-on-two-cores-has-no-slack.md), but here on up to six cores. No older build ran beside these for comparison.

Earlier, on four cores that compilers and drills shared, `rows-impatient` held (seed 444884205). All five trials of the crowd broke the 60 s, and gave no wrong answer: seeds 205465077, 465401740, 316327728 twice, and 98412102 with floods.
Since then the crowd's clients connect before the load begins, except in the scenario with one kill, whose load and seed are unchanged.

## The last build

One of the product's authors then ran the same check with four of those seeds on `76344a0a`, which has the last change to the product. Each run had eight cores.
The host had just become quiet, but soon took half of the processors again. We were also deleting gigabytes on the same disk, which may have slowed its syncs. The load began after 83 to 157 s, where it takes 15 on a quiet machine.

| scenario | seed | stolen | acknowledged writes | faults | longest outage | verdict |
|---|---|---|---|---|---|---|
| `racks` | 173442825 | 56% | 70,470 | 20 | 97 s | **the 60 s broken,** and no probe was answered in a spell with no coordinator, 20 s into the load |
| `power` | 209692844 | 43% | 23,439 | 3 | 98 s | **the 60 s broken** |
| crowd, racks | 711278517 | 56% | 36,547 | 6 | 197 s | **the 60 s broken,** and the misleading code twice |
| `rows-impatient` | 778331759 | 56% | | | | not staged: its catalog elected no leader in time |

No write was lost or doubled, and no read was stale. **The 60 s have not been shown on this build by this check,** and should be checked first on a quiet machine.
The evidence against a slower recovery is elsewhere: at `d33a84ed` CI's drills of chaos passed on a quiet machine, and [six racks came back](thirty-servers-at-the-close.md) within 4.1 s on separate ones.

## Seen, and not fixed

- **A starved client keeps an old map.** In those trials the coordinator had no shard offline, but the clients' process heard its answers up to 35 s late. Requests went to a former owner for 70 s. By reading, `MapWatches` gives a call up after 6 s, so a process that is later than that may never get a new map.
- When a blocking `writeAll` gives a change up as stuck in the client, a change that waits behind another fails with `ABORTED`, and not `TIMED_OUT`. It rightly has no effect. That happened once.
- In a slow cold start, a coordinator logged "Taking over from" its own address, "which callers cannot find", five times a second.

## Two changes of the judges, checked

**Time under a caller's own rate is rightly left out of the 60 s.** The brief's promise is about shards, and a caller that is held to a rate has been promised a wait.
But that also excuses real outages: it excused 11,358 waits in one run here, in which free callers waited as long. So it is sound only if callers with no limit use the same rows and get no such excuse, as they do here.

**The old verdict on `rows-impatient` was [the judge's mistake](judges-at-version-9.md).** It took an unmet condition as soon as it fitted, which barred the change before it in the batch. We gave one record to three judges:

| judge | rows blamed |
|---|---|
| the old one | 10, all among the 19 with an unmet condition behind a change that was given up |
| mended, so that it tries both orders | 0 |
| stricter: a change that was given up, and has no condition, must have been applied if the next one was answered | 0, with 429 changes answered behind one that was given up |

In the earlier run they blamed 6, 0 and 0.

## Not run

- Any scenario on the last build, and any but the crowd's shortest on undisturbed cores.
- The crowd with stalls, partitions or storms, or against a bug that was planted in the product.
- `clocks`, `one-host`, `few-clocks`, `partitions`, `pairs`, `storms`, `big`, `full`, `disks`, `gateway`, `mixed` and `heirs`.
- `rows-calm`, `rows-stalls`, `rows-cuts`, `rows-power`, `rows-storms`, `rows-wide`, `rows-disks` and `rows-clocks`.
- The older judges' own tests with planted violations, so the stricter judge has not been seen to fail.
- TLS and grants, S3, HDFS and HBase's asynchronous API. The record does not measure rates.
