# The independent check of the promises, in the last round

It was done by a reviewer who wrote none of the product's code and none of the fixes.
[promises-at-0c425d1a.md](promises-at-0c425d1a.md) is the list of what was promised when the round began. It is saved unchanged, and the numbers below are its numbers.
The `check` that it mentions is the hunt's own program, which is not part of this project, so its link to a README leads elsewhere here.
That program runs 19 nodes in five racks as processes, sends about 1,200 requests a second through 170 s of faults, records all that clients send and get back, and holds the record against the list.
It uses none of the project's checkers. The kinds of request and fault that it lacks are now [in chaos](../decisions/chaos-extras.md).

## The verdict

**[The closing check](#the-closing-check) has the last word.** No run of it lost a write or applied one twice. Promise 21 is still broken in `few-clocks`, and 5 on starved processors. The rest of this section is from earlier in the round.

**At `d4d8bdc4`, 14 of the 15 scenarios held, and promise 21 is broken.** No run after the cure for wrong clocks lost a write, applied one twice, gave a stale read, expired a cell early or kept a shard away for over 60 s.
Seven scenarios were run again at `3199c45a`, after more fixes, with the same result.
Another reviewer ran eight at `d81606af`, after the fixes to failure detection, handshakes and the time, and all held. `few-clocks` was not among them. [Later commits](#the-check-again-from-6dd0d7a9) have runs of their own, and so have [the latest](#the-check-again-from-b2953162).

- **Timestamps are behind while most right clocks are missing (21).** In `few-clocks`, after a power cut, two of five machines have wrong clocks and a third stays away. Timestamps were then up to 15.9 s behind,
  and 11.6 s in the second run. All such answers came between that start and half a second after the clocks were mended. It is [an open bug](../bugs/timestamps-without-right-clocks.md). The check calls 22 broken whenever 21 is, but nothing expired early.
- **Cells expire late after a power cut of everything**, by up to 69 s in these runs. The check allows as much as the cluster has been off in all, and no more. That is [the price of the cure](../bugs/wrong-clocks-erased-cells.md).

## Every run

Each scenario had a fresh seed and three or four cores, on a machine that was busy with other work. Only one run, which had held, was repeated with its seed, and none was stopped. The check itself ran unchanged.
`7629735b` is from before the cure for wrong clocks, which is why `one-host` broke there.

| commit | scenario | seed | acknowledged writes | faults | longest outage | expiry late by | verdict |
|---|---|---|---|---|---|---|---|
| `7629735b` | disks | 793309501 | 123,358 | 18 | 22.7 s |  | all held |
| `7629735b` | one-host | 58198183 | 139,621 | 12 | 13.8 s |  | **broken: 1, 4, 16, 19, 21, 22** |
| `7629735b` | full | 27453348 | 59,597 | 11 | 36.4 s |  | all held |
| `3bdf0ef4` | one-host | 561968796 | 156,711 | 15 | 39.1 s | 32.1 s | all held |
| `3bdf0ef4` | clocks | 414739001 | 120,168 | 26 | 9.2 s | 17.2 s | all held |
| `d4d8bdc4` | one-host | 19244623 | 138,671 | 12 | 17.9 s | 25.8 s | all held |
| `d4d8bdc4` | clocks | 147545345 | 115,957 | 29 | 13.7 s | 25.0 s | all held |
| `d4d8bdc4` | few-clocks | 418546904 | 129,003 | 5 | 34.2 s | 33.2 s | **broken: 21, 22** |
| `d4d8bdc4` | power | 36084058 | 101,334 | 6 | 24.7 s | 55.9 s | all held |
| `d4d8bdc4` | disks | 774247596 | 123,550 | 12 | 27.8 s | 18.7 s | all held |
| `d4d8bdc4` | full | 88741821 | 65,609 | 10 | 23.2 s | 22.2 s | all held |
| `d4d8bdc4` | heirs | 753576707 | 143,504 | 17 | 10.7 s |  | all held |
| `d4d8bdc4` | racks | 579890299 | 129,245 | 27 | 5.7 s |  | all held |
| `d4d8bdc4` | partitions | 149444690 | 133,004 | 17 | 6.6 s |  | all held |
| `d4d8bdc4` | gateway | 58779632 | 100,054 | 17 | 34.9 s | 44.9 s | all held |
| `d4d8bdc4` | big | 65457090 | 52,424 | 19 | 24.2 s | 40.3 s | all held |
| `d4d8bdc4` | pairs | 835545500 | 126,071 | 28 | 29.3 s |  | all held |
| `d4d8bdc4` | storms | 129427187 | 121,215 | 142 | 13.8 s |  | all held |
| `d4d8bdc4` | mixed | 707952662 | 119,976 | 25 | 23.5 s | 18.8 s | all held |
| `d4d8bdc4` | starved | 273819281 | 110,774 | 11 | 40.4 s | 69.1 s | all held |
| `3199c45a` | heirs | 590875027 | 130,911 | 15 | 8.3 s |  | all held |
| `3199c45a` | clocks | 575147744 | 120,020 | 28 | 8.4 s | 9.1 s | all held |
| `3199c45a` | gateway | 168530538 | 106,974 | 18 | 33.2 s | 48.0 s | all held |
| `3199c45a` | one-host | 503215324 | 137,674 | 12 | 11.4 s | 18.7 s | all held |
| `3199c45a` | power | 822562376 | 102,577 | 5 | 22.7 s | 54.7 s | all held |
| `3199c45a` | few-clocks | 548965376 | 133,477 | 5 | 29.7 s | 23.2 s | **broken: 21, 22** |
| `3199c45a` | mixed | 288028459 | 108,204 | 22 | 26.4 s | 37.5 s | all held |
| `d81606af` | partitions | 476360365 | 131,901 | 16 | 10.1 s |  | all held |
| `d81606af` | racks | 48786073 | 113,286 | 25 | 46.2 s |  | all held |
| `d81606af` | storms | 124907024 | 121,023 | 142 | 11.4 s |  | all held |
| `d81606af` | clocks | 679215066 | 116,386 | 25 | 9.8 s | 22.5 s | all held |
| `d81606af` | power | 338595797 | 103,618 | 5 | 30.4 s | 55.6 s | all held |
| `d81606af` | pairs | 904441378 | 125,001 | 34 | 8.1 s |  | all held |
| `d81606af` | big | 629173077 | 56,646 | 22 | 25.9 s | 31.1 s | all held |
| `d81606af` | one-host | 914824833 | 138,717 | 14 | 10.2 s | 21.4 s | all held |
| `d81606af` | racks, again | 48786073 | 147,000 | 31 | 5.0 s |  | all held |

The runs at `d81606af` shared the machine with the whole of CI. **The outage of 46.2 s in `racks` is not explained.** It is within the promise, but that scenario's longest had been 21.2 s.
A run that holds keeps no record, so its seed was run again to get one. The timing differed, and so did the faults, and the outage did not recur.

Five of the hunt's reproductions also ran once each at `d81606af`, with real processes, and held: `rejected-link.sh` for the coordinator and for the client (K7), `ExpiredCertificate` (X5), `HelloFlood` (R1) and `SuspendedServer` (K6).
None of these runs suspends the only coordinator, so they do not try its [catching up](../bugs/catching-up-expired-a-put.md#attempts-to-break-it), which could then still lose a put.

These are runs of `refloat drill chaos`, on four cores unless it says otherwise. Only 993923699 was a chosen seed: it is the one that once gave wrong answers.
The nine runs on the old product are in [chaos-extras.md](../decisions/chaos-extras.md#each-catches-its-bug).

| commit | options | seed | acknowledged writes | faults | longest wait after a storm | verdict |
|---|---|---|---|---|---|---|
| `557c3c91` | `--minutes 1 --eager-balancer`, just before that commit was rebased | 934475794 | 39,676 | 16 | 12.5 s | passed |
| `557c3c91` | `--minutes 2.5 --racks 3 --extras alterations,tokens,scans,rack-stays-down` | 1000436295 | 198,459 | 49 | 25.4 s | passed |
| `557c3c91` | `--minutes 0.1 --racks 4 --extras suspension,late-mounts,large-values,conditions` | 1248891009 | 132,826 | 3 | 5.0 s | passed |
| `3bdf0ef4` | `--minutes 0.7 --extras suspension,rack-stays-down,late-mounts,tokens` | 644531074 | 159,428 | 20 | 28.8 s | passed |
| `d4d8bdc4` | `--minutes 8`, on two cores with `-Xmx1g` | 993923699 | 369,315 | 129 | 42.8 s | passed |
| `d4d8bdc4` | `--minutes 2 --racks 3 --extras` | 114706816 | 208,880 | 64 | 16.1 s | passed |
| `d4d8bdc4` | `--minutes 3 --tls --gateway` | 925222753 | 161,744 | 60 | not kept | passed |
| `3199c45a` | `--minutes 1.5 --racks 4 --extras` | 972786063 | 162,700 | 34 | 12.4 s | passed |

**What this does not show.** The scenarios exercise only the promises that the list marks "record". HDFS, the brief's size, overload, hostile callers and the release were not run for this check.
One pass on two cores says little about time on a starved machine, where about one run in four used to fail. The run through gateways lasted three minutes, and those that failed before lasted eight.

## The check again, from `6dd0d7a9`

Two more reviewers, who wrote none of the product, ran the same check (`check --scenario NAME --seed N`) against the same list. Each run had three cores of a machine whose load average was 100 to 150.
Every seed was fresh, but for the one marked "again". **No run lost a write or read a wrong value. Promises 5 (the 60 s), 21 (true timestamps) and 24 (large values) broke.**

| commit | scenario | seed | acknowledged writes | faults | longest outage | expiry late by | verdict |
|---|---|---|---|---|---|---|---|
| `6dd0d7a9` | mixed | 621942894 | 111,036 | 21 | 47.4 s | 62.9 s | all held |
| `6dd0d7a9` | storms | 331862012 | 100,914 | 102 | 20.4 s |  | all held |
| `6dd0d7a9` | big | 862945427 | 50,569 | 15 | 45.0 s | 26.0 s | **broken: 5, 24** |
| `6dd0d7a9` | power | 145676003 | 109,695 | 5 | 46.5 s | 74.9 s | all held |
| `6dd0d7a9` | disks | 79717985 | 109,502 | 12 | 46.9 s | 29.6 s | all held |
| `6dd0d7a9` | full | 217100329 | 96,027 | 10 | 35.7 s | 20.5 s | all held |
| `6dd0d7a9` | partitions | 554147877 | 135,515 | 15 | 9.6 s |  | all held |
| `6dd0d7a9` | big, again | 862945427 | 48,420 | 15 | 45.5 s | 21.2 s | all held |
| `6dd0d7a9` | racks | 980670691 | 116,565 | 28 | 42.1 s |  | all held |
| `6dd0d7a9` | gateway, faults for 110 s | 675328481 | 52,979 | 8 | 44.4 s | 28.8 s | all held |
| `6dd0d7a9` | pairs, faults for 100 s | 773494158 | 71,202 | 13 | 17.7 s |  | all held |
| `475a125b` | clocks | 642148784 | 105,232 | 13 | 49.3 s | 15.2 s | all held |
| `475a125b` | one-host | 366589799 | 136,703 | 10 | 84.9 s | 44.0 s | **broken: 5** |
| `a76cfe0e` | racks | 323402196 | 120,121 | 23 | 13.3 s |  | all held |
| `a76cfe0e` | power | 639288146 | 96,678 | 5 | 43.0 s | 73.5 s | all held |
| `a76cfe0e` | big | 303664502 | 46,797 | 16 | 42.7 s | 28.5 s | all held |
| `c7f94ce8` | big | 904560034 | 46,321 | 16 | 31.5 s | 44.2 s | all held |
| `905d3ada` | heirs | 182523425 | 129,927 | 16 | 8.4 s |  | all held |
| `905d3ada` | few-clocks, faults for 110 s | 774156697 | 113,307 | 5 | 46.3 s | 36.2 s | **broken: 21, 22** |

- **`big`, 862945427.** Six reads of wide rows took 66 to 145 s, across a power cut and other faults. Their answers were right. **The cause was not found.** That the seed held the next time, with other timing, does not clear it.
  [A bug that starved such reads](../bugs/compactions-made-a-wide-row-unreadable.md) has been fixed since, but nothing shows that it was this one. Later we found [how a read could outlast its timeout](../bugs/wide-read-outlasted-its-timeout.md).
- **`one-host`, 366589799.** After a power cut one server started 31 s before the other four, and was given all 143 shards. It took 36 s to open them, and then refused requests for want of memory and time for another minute,
  while the balancer moved one shard every ten seconds or so to the idle servers. The reviewer's own build shared the three cores for most of that time, so this is a starved cold start, like [T1](../bugs/chaos-on-two-cores-has-no-slack.md).
  It has since been [explained and fixed](../bugs/first-server-back-kept-every-shard.md). Builds also shared the cores with the start of `clocks` at `475a125b` and of `racks` at `a76cfe0e`.
- **`few-clocks`, 774156697.** While two of five clocks were wrong and a third machine was away, 4,487 timestamps were up to 21.1 s behind. It is [the same open bug](../bugs/timestamps-without-right-clocks.md) as before. Nothing expired early.

`starved` was not run. `disks`, `full`, `gateway`, `pairs`, `partitions`, `storms` and `mixed` ran only at `6dd0d7a9`, and `clocks` and `one-host` ran before the last fixes to the time. Nothing after `905d3ada` was checked.

These are runs of `refloat drill chaos`, on three cores.

| commit | options | seed | verdict |
|---|---|---|---|
| `6dd0d7a9` | `--minutes 2 --racks 3 --extras` | 1029620409 | **failed**: a shard was offline for 70 s, because [a writer had moved onto a hung disk](../bugs/writer-moved-onto-a-hung-disk.md) |
| `6dd0d7a9` | `--minutes 1 --racks 4 --tls --gateway --eager-balancer` | 953229539 | passed, with a longest wait of 43.7 s |
| `c7f94ce8` | `--minutes 2 --racks 3 --extras`, again after the fix | 1029620409 | passed: 242,121 writes, 37 faults, and a longest wait of 20.3 s |
| `905d3ada` | `--minutes 1 --tls --eager-balancer` | 1292720895 | passed: 62,785 writes, 19 faults, and a longest wait of 22.9 s |

The first reviewer also ran programs of their own at `6dd0d7a9`, with real processes. The model is an exact one of every cell, and was not tried against planted bugs.

| run | result |
|---|---|
| The model, seed 1, 150 s: kills and pauses | held: 23,786 writes, 239 operations, 21 faults |
| The model, seed 2, 620 s: also power cuts, links, bad disks and swapped addresses | held: 35,858 writes, 730 operations, 38 faults |
| The model, seed 3, 400 s: mostly bad and full disks, and power cuts | held: 56,246 writes, 461 operations, 29 faults |
| 29,000 shards with one server left, twice | **broke 5 and 37**: [it ran out of memory](../bugs/too-many-orphans-killed-the-last-server.md). It held with one server lost, and twice with all restarted |
| A busy wide row, in two sizes | **broke 6 and 15**: [it could not be read](../bugs/compactions-made-a-wide-row-unreadable.md). A third, larger one was stopped with a get unanswered for 150 s |
| A hung disk, a pause of 1.0 or 1.5 s, and a restart, on three racks | **broke 5, 38 and 39**, by the same bug as chaos above. It held with a pause of 0.5 s, and with none |
| Logs of odd shapes, twice | held 2 and 37. The second was stopped after four shapes. It shared its cores with the model, and one change took 61 s |

## The check again, from `b2953162`

A tester made the runs at `b2953162`, and added five scenarios for faults that the check lacked: `wild`, `suspend`, `fullheirs`, `long` (one fault that lasts) and `rejects` (a firewall, on three racks). Somebody else made the later runs. Neither wrote the code.

| commit | scenario | seed | writes | longest outage | verdict |
|---|---|---|---|---|---|
| `b2953162` | `wild` | 144203490 | 87,229 | 13.6 s | held |
| `b2953162` | `fullheirs` | 430355151 | 63,800 | 18.7 s | **broke 1, 4, 16, 19, 21** |
| `b2953162` | `suspend` | 381809467 | 98,380 | 10.5 s | held |
| `b2953162` | `rejects` | 951125982 | 56,658 | 85.8 s | **broke 5** |
| `b2953162` | `long` | 113005205 | 100,074 | 9.0 s | **broke 30** |
| `b2953162` | `big` | 327649374 | 37,685 | 28.7 s | held |
| `b2953162` | `long` | 381878552 | 75,816 | 10.4 s | held |
| `b2953162` | `fullheirs` | 329149356 | 45,994 | 9.2 s | held |
| `b2953162` | `disks` | 181233613 | 105,921 | 33.8 s | held |
| `b2953162` | `racks` | 367357658 | 109,575 | 29.8 s | held |
| `3ddd2685` | `clocks` | 983843803 | 114,852 | 24.7 s | held |
| `3ddd2685` | `power` | 326295808 | 103,709 | 24.8 s | held |
| `3ddd2685` | `rejects` | 951125982 | 98,345 | 7.2 s | held |
| `3ddd2685` | `long` | 113005205 | 98,617 | 7.5 s | held |
| `3ddd2685` | `gateway` | 580108144 | 92,351 | 40.6 s | held |
| `706ad976` | `partitions` | 374029764 | 125,513 | 7.0 s | held |
| `706ad976` | `one-host` | 683608824 | 145,439 | 13.6 s | held |
| `706ad976` | `full` | 922614645 | 80,728 | 29.2 s | held |
| `706ad976` | `big` | 665902610 | 46,118 | 43.2 s | held |
| `706ad976` | `disks` | 125876940 | 135,266 | 5.8 s | **broke 41** |
| `ab8336b3` | `mixed` | 308473335 | 114,870 | 35.7 s | held |
| `ab8336b3` | `few-clocks` | 697061106 | 129,760 | 28.2 s | **broke 21, 22** |
| `ab8336b3` | `heirs` | 300854055 | 133,273 | 13.4 s | held |
| `a0df6649` | `disks` | 125876940 | 129,074 | 25.5 s | held |

- `rejects` broke 5 by [F12](../bugs/catalog-leader-that-nobody-can-call.md), and `long` broke 30 by [X11](../bugs/file-nodes-found-no-relay-to-the-catalog.md) and [F13](../bugs/catalog-gave-up-every-node.md). Both seeds held after the fixes for the first two.
- `disks` broke 41 by [F17](../bugs/retiring-was-refused-after-it-had-ended.md), and held with the same seed after the fix.
- `few-clocks` broke 21, and with it 22, by [the open bug](../bugs/timestamps-without-right-clocks.md): timestamps were up to 11.5 s behind.
- In `fullheirs` with seed 430355151 the machine's own wall clock jumped, so the checker's true time was 10 s behind. Every missing cell was in the family with a limit on age, and the one that the tester worked through had rightly expired. The tester counts that run as void. The others were not worked through.
- None of the later runs exercised 3, 10 to 13, 26, 31, 33 to 36, 43 to 49 or 51 to 58.

## The closing check

A tester ran the first group. The second is the closing check proper, which somebody else began and a developer finished; the program and its judge were unchanged. Times are the longest outage.

| commit | scenario | seed | writes | outage | verdict |
|---|---|---|---|---|---|
| `d03a67b4` | `storms` | 722219683 | 106,317 | 8.1 s | held |
| | `racks` | 931920950 | 107,232 | 34.9 s | held |
| | `starved` | 647530709 | 74,141 | 52.4 s | held |
| | `full` | 690176920 | 90,524 | 36.6 s | held |
| | `wild`, on three racks | 76453246 | 98,635 | 41.1 s | held |
| | `late`: delayed links, with outages excused | 911245746, 720095136 | 115,463; 126,969 | 9.1; 7.5 s | held |
| | `disks` | 1029295000 | 150,177 | 20.0 s | **broke 41**, by [E42](../bugs/two-file-nodes-never-retired-together.md) |
| | `pairs`, twice, beside a second cluster on its cores | 20681128 | 101,738; 48,106 | 64.9; 86.1 s | **broke 5** |
| | the same | 209010369 | 108,721 | 111.6 s | **broke 5, and 20** by [C90](../bugs/expired-cells-shown-while-time-is-unrecorded.md), we think. 1 was not decided |
| | both seeds on cores of their own | | 118,840; 124,493 | 18.0; 27.1 s | held |
| `f3b291f6` | `starved` | 228823130 | 78,822 | 73.1 s | **broke 5**, after a power cut, as [T1](../bugs/chaos-on-two-cores-has-no-slack.md) does |
| | `racks` \* | 120176168 | 85,955 | 71.3 s | **broke 5, 31, 36** |
| | `gateway` \* | 931952222 | 84,886 | 41.2 s | **broke 6**, by [a fault of the drills](../bugs/drill-called-a-closed-connection-invalid.md) |
| | `clocks` \* | 799173793 | 109,453 | 38.3 s | held |
| | `power` \* | 426949372 | 101,651 | 46.9 s | held |
| | `partitions` \* | 634089945 | 114,916 | 34.0 s | held |
| | `full` \* | 26718292 | 90,574 | 45.6 s | held |
| | `mixed` \* | 651998555 | 98,596 | 50.0 s | held |
| | `disks` \* | 1029295000 | 164,763 | 40.1 s | held |
| | `pairs` \* | 209010369 | 106,599 | 44.4 s | held |
| | `disks` | 504477676 | 106,986 | 43.0 s | held |
| | `pairs` | 892672728 | 123,248 | 13.6 s | held |
| | `big` | 889634104 | 48,170 | 35.2 s | held |
| | `storms` | 838110601 | 83,956 | 32.2 s | held |
| | `heirs` | 335437667 | 118,397 | 14.1 s | held |
| | `one-host` | 929971586 | 141,450 | 26.8 s | held |
| | `few-clocks` | 530108431 | 114,549 | 49.2 s | **broke 21, 22**, by [the open bug](../bugs/timestamps-without-right-clocks.md): up to about 21 s behind |
| `c2ac0a69`, sharing cores with CI | `racks` | 120176168 | 55,984 | 111.9 s | **broke 5, 36** |
| | `gateway` | 931952222 | 69,015 | 92.4 s | **broke 5** |
| | `power` | 665149129 | 55,779 | 87.2 s | **broke 5** |
| | `clocks` | 7178521 | 91,012 | 34.5 s | held |
| | `one-host` | 225762277 | 135,647 | 38.6 s | held |
| | `mixed` | 218943901 | 105,486 | 45.1 s | held |
| `c2ac0a69`, on cores of their own | `racks` | 120176168 | 92,992 | 58.2 s | held |
| | `gateway` | 931952222 | 105,042 | 43.5 s | held |
| | `power` | 665149129 | 101,574 | 44.6 s | held |
| | `few-clocks` | 484469820 | 112,413 | 45.4 s | **broke 21, 22** |

- **A first round at `f3b291f6` was spoilt by our own mistake:** simulations took two thirds of its cores. Five clusters never elected a catalog leader: `full` 26718292, `heirs` 362978142, `mixed` 651998555, `pairs` 209010369 and `storms` 193709252.
  Seven runs were stopped with no verdict: `big` 949861395, `disks` 504477676 and `pairs` 892672728, which had already printed that 5, 41 and 38 were broken; and `disks` 1029295000, `one-host` 102635634, `partitions` 634089945 and `power` 426949372.
- The runs marked \* were starved in the same way for their first minute and a half. In `racks`, 36 broke within that time. The wait of 71 s came after it, across a dozen faults in a row on a machine that was still overloaded, and its cause was not found.
- At `c2ac0a69`, the last commit that changes the product, three runs broke 5 while CI's heaviest drills used their cores. Each was run once more, with its seed and on three cores of its own, to tell starvation from a bug. All three then held, `racks` with only 7 s to spare. We count the failures under T1.
- No run exercised 10 to 13, 26, 32 to 35, 43 to 49 or 51 to 58. [The other closing runs](closing-runs.md) and CI cover some of those.
- Of the hunt's 65 reproductions, 64 held at `f3b291f6`. The other is [K11's](../bugs/lost-rack-and-restart-stopped-the-catalog.md), which is open on the layout that it names.

## What the list misses

The brief and the documents at `0c425d1a` also promise these. They count as promises, though the list stays as it is.

| | promise | where | checked by |
|---|---|---|---|
| a | One table's backlog holds up no other table, and a put does not wait behind another row's increment | promises.md | `SchedulingTest`; chaos with `--extras large-values,conditions` |
| b | A row is readable whatever tombstones it has | promises.md | the model in chaos |
| c | Messages may also be reordered or doubled. The list's faults have only lost and late ones | promises.md | the simulation, and nothing with real processes |
| d | No answer depends on a limit on time. One that is too short costs only failovers | promises.md, deploying.md | the simulation |
| e | A follower's map is a true one, and a whole map is no older than the request for it | promises.md | `MapTest`, `drill fleet` |
| f | Nobody is evicted for what ails most servers, or the coordinator | promises.md | `FailureDetectionTest` |
| g | A burst of operations makes no write wait over 1 s, and gets nobody evicted | promises.md | `drill split-burst` |
| h | Memory and log are bounded, and an idle shard does not pin the log. Dead cells are shed within 30 days | design.md | `UpkeepTest`, the simulated months |
| i | `lost abandon` gives up only what is lost at that moment, and one good copy that returns is enough | operations.md | `AbandonLostTest` |
| j | Repair takes files with one copy first, moving a copy never leaves fewer, and disks become even again | promises.md | `RepairOrderTest`, `CopyAudit`, `BalancingTest` |
| k | A token names its operation for a day, or until 100,000 more have ended | promises.md | for minutes only, by `--extras tokens` |
| l | A drain that rolls back moves its shards back, and a shard that an operator moved stays for ten minutes | operations.md | `DrainTest`, `BalancerTest` |
| m | What `scan --tsv` prints, `import` reads, and `table alter` changes only the limits that are given | the command line's help | the tests of `cli`; `--extras alterations` |
| n | Every metric that an alert or the dashboard names exists, and `status` names full disks and lost data | promises.md, operations.md | `ObservabilityTest`, `SecureClusterTest` |
| o | A drill that is stopped gives no verdict, and every other gives one | promises.md | the tests of `cli` |

The "checked by" column is taken from the documents. Only the runs above were made for this check.

## The hunt's reproductions

All 65 cases were run once at `dc065c27`, beside a full test run. 64 held. The other is K11's, which names [the old default layout](../bugs/lost-rack-and-restart-stopped-the-catalog.md) itself.

A tester also ran `big` with seed 945779435 at `213421bc`. It **broke 5**: two requests waited 67 s, while a second cluster shared its three cores. A shorter run of that seed held on cores of its own, which does not show the cause.

The 24 cases of C1 to C6, K6, F2, F3, F5, O1, E4, E6, E8 to E10, X1, X5 and S1 in the hunt's reproductions were run again at `a4b8cb3d`. All held.

Somebody else ran five more scenarios at `5d4348a9`, which lacks only the fixes for C27 and C28. Every promise that they exercised held.

| scenario | seed | writes | longest outage | late expiry, at most |
|---|---|---|---|---|
| `disks` | 741911056 | 104,005 | 28.4 s | 38.9 s |
| `full` | 665231158 | 75,705 | 29.5 s | 44.3 s |
| `gateway` | 839579487 | 103,869 | 45.3 s | 49.6 s |
| `mixed` | 538360272 | 104,108 | 32.4 s | 45.4 s |
| `partitions` | 438778803 | 134,795 | 14.2 s | none |
