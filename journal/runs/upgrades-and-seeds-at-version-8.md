# Upgrades and seeds at version 8

Everything here ran on three cores of a busy machine. The product was frozen at `1f0dc719`.

## Rolling upgrades

The older build runs `drill rolling-restart --new-build`, in the shape `tiny`: 13 nodes, 200 shards and about 2,700 requests a second.
The cluster goes forward rack by rack, back, and forward again, and is finalized. It loses a rack while the builds are mixed, and another at the end. Version 6 is `5cc1e4c3`, and version 7 is `e0d8141c`.

| from | to | seed | acknowledged writes | failed requests | longest request | verdict |
|---|---|---|---|---|---|---|
| 6 | 7 | 93309349 | 1,105,160 | 32,509 | 72.3 s | **Failed** |
| 6 | 7 | the same | 885,887 | 0 | 5.2 s | Passed |
| 7 | 8, `f741b456` | 1999294493 | 842,330 | 0 | 5.6 s | Passed |
| 6 | 8, `e4de56a7` | 461264405 | 632,915 | 0 | 3.3 s | Passed |
| 7 | 8, `1f0dc719` | 298301328 | 880,146 | 0 | 8.2 s | Passed |

No run lost a write or gave a wrong answer.

In the first, another cluster of 18 processes was started on the same cores, and ran for two minutes. It began two seconds after the drill had stopped a rack. Four seconds later logs were held up, and then both leaders lost their places.
Requests failed only in the two parts of the drill which those minutes touch, and 4,484 waited over 60 s. So we count it as one more case of [T1](../bugs/chaos-on-two-cores-has-no-slack.md), which is open, and repeated the seed without the other cluster.
Nothing was changed in between.

Not run: an upgrade from version 5 to 8, one with TLS or on HDFS, and any larger shape. The drill's client is always the older build's.

## Seeds of the simulations

The aim was 1,000 fresh seeds of each on the frozen commit, and it is **missed**. A seed of the store's now has seven runs and takes 25 to 40 s of one core, so 1,000 would take seven hours or more. One of the file service's takes 8 s.

| simulation | commit | seeds | result |
|---|---|---|---|
| store | `f741b456` | 4100053 and 4100637 | Passed. Any change gives a seed another schedule, so that says little about the bugs that they once found |
| store | `f741b456` | 12 each from 8219000, 8220000 and 8221000 | **8220007 and 8220008 failed,** by [a compaction that waited](../bugs/operators-compaction-waited-after-a-recovery.md), which is fixed |
| store | `e4de56a7` | 6 from 8321000 | Passed |
| file service | `e0d8141c` | 300 from 8100000 | No verdict. We stopped it after 20 minutes of processor time, to free the core |
| file service | `e4de56a7` | 40 each from 8319000 and 8320000 | Passed |
| store | `1f0dc719` | 108: 44 each from 8600000 and 8610000, and 10 each from 8620000 and 8630000 | Passed |
| file service | `1f0dc719` | 150 from 8500000 | Passed. The next 50 were stopped for lack of time, with no verdict |

## The demo outside the checkout

Both were made of `5f7d10db`, a few commits before the frozen one, and ran once from an empty folder.

| | writes checked | lost or applied twice | blackout |
|---|---|---|---|
| A clone from a `file://` URL, which built itself | 130,132 | 0 | 3.85 s |
| The release archive, with an empty environment and no `refloat prepare` | 154,922 | 0 | 8.04 s |

## The fast suite

`./dev test fast` no longer has the drills' module, whose tests run whole clusters. Many of its hundred classes take 20 to 60 s each. `./dev test` runs them as before.
What is left took 165 s on three cores, with 437 s of processor time in two JVMs, and its longest class took 29 s. On 32 cores it has 16 JVMs. If each spends 30 s more on compiling, that is under 30 s a core, so we expect about a minute with Maven's start.
That is an estimate.

## Fuzzing

The edits of a handover and the files of saved lengths now have targets. Half a minute on each found nothing: 1.3 million inputs for `handover`, 195,000 for `saved-lengths`, and 2.2 million and 735,000 for `edit` and `backup-manifest`, which version 8 changed.
The samples of the coordinator's snapshot were all of a cluster with no version, so `StoredFormatsTest` had never pinned a format after 11. One is now at the newest version.

## What the simulation's upgrade does not cover

It finalizes at a random moment, but to a made-up next version that changes no format. Only the drill above and the stored clusters cross real formats.
