# The promises on separate machines

One machine cannot show that a sync really reaches a disk before the power goes, or what a real partition does to TCP.

Five four-core machines were a rack each, with a catalog member, a file node and two servers (`--flush-log-mb 8
--flush-shard-mb 1`); three also had a coordinator. Each node was started with `./refloat run ROLE`. A sixth machine,
which no fault touched, recorded and checked the history:

    ./refloat drill witness --cluster a:7300,b:7300,c:7300 --for 400s --json

That is 3,000 writes and 1,000 reads a second, a stream of operations, and requests sent straight to eight servers. The
drill is told of no fault, so it excuses no outage. The faults came from outside:

| at | fault |
|---|---|
| 10 s | one machine cut off from the others for 15 s, but not from the client |
| 35 s | all that one machine sends is lost for 15 s |
| 58 s | one clock put an hour ahead and one an hour back, for the rest of the run |
| 70 s | two machines against three, for 15 s |
| 95 s | 10% loss, reordering and delay on one machine for 15 s |
| 120 s | one rack goes silent and loses power, with its unsynced writes; back after 20 s |
| 175 s | one machine is destroyed; another with an empty disk takes its place 65 s later |
| 330 s | all five lose power; started again 6 s later |

| commit | seed | acknowledged writes | operations completed, rolled back | longest outage | violations |
|---|---|---|---|---|---|
| `535895c` | 1809059538 | 1,316,567 | 3,112, 957 | 19.6 s | none |
| `da7b58b` | 1062724592 | 1,312,533 | 2,210, 760 | 34.8 s | none |
| `4b32e7e` | 486964797 | 1,314,212 | 3,381, 899 | 18.3 s | none |

We did not work out which fault gave each longest outage. The three runs cost 11 core-hours. The same timetable each
time is a weakness: the handshake bug was in the first two commits, and only random faults found it.

## Three new timetables

The [closing check](promise-check.md#the-closing-check) used the same machines and load, `--for 630s`, and new timetables.
Machines 0 to 2 have a coordinator. "Cut off" leaves the client's links whole, and "silent" cuts those too. A power loss
drops unsynced writes, and after one of all machines they were started again within 7 s.

| | first | second | third |
|---|---|---|---|
| clocks | 2 back 26 h, 4 ahead 3 h; 0 ahead 26 h in a takeover, and later back | 1 ahead 49 h, 3 back 5 h; 0 back 30 h in a partition | 0 ahead 30 h and 2 back 50 h as 2 is lost; 4 back 2 h |
| partitions | 25 s: 2 and 3, with both leaders, cut off for 30 s. 70 s: 0 hears nothing for 25 s. 110 s: 0 and 1 against 3 and 4, with 2 reaching all, for 75 s | 60 s: 0 cut off for 25 s. 135 s: 1 and 2 silent for 70 s. 225 s: no other rack hears 0 for 25 s. 265 s: 8% loss, reordering, doubling and delay on 2 for 30 s | 90 s: 0 and 3 cut off for 15 s, then at once 1 and 4. 185 s: 1 and 3 against 2 and 4, with 0 reaching all, for 80 s. 285 s: no other rack hears 1 for 25 s |
| a machine paused for 90 s | | 25 s: 4 | 330 s: 3 |
| one rack silent, with no power | 205 s: 1, for 80 s | 275 s: 3, for 35 s | 20 s: 2, for 40 s |
| a machine destroyed, until an empty one starts | 390 to 490 s: 2 | 380 to 510 s: 1 | 380 to 480 s: 0 |
| all lose power | 310 s; 533 s, 3 s after 3 did | 395 s, with 1 still missing; 550 s | 124 s; 526 s, 6 s after 4 did |

| commit | timetable | seed | acknowledged writes | operations completed, rolled back | longest outage | violations |
|---|---|---|---|---|---|---|
| `946233b` | first | 2101932192 | 2,073,829 | 4,722, 1,414 | 20.9 s | none |
| `56c90d9` | second | 1975551881 | | | | stopped after 2 minutes for a newer commit: no verdict |
| `9bfd9ec` | second | 163768781 | 2,062,521 | 4,270, 1,345 | 29.1 s | none |
| `95724ab` | third | 1043532629 | 2,061,148 | 3,490, 1,202 | 32.6 s | none |
| **`42d088a`** | third | 342728674 | 2,056,871 | 3,672, 1,267 | 27.9 s | none |

These cost 20.3 core-hours. Again we did not work out which fault gave each longest outage. Chaos on one machine found four bugs
in commits that passed here: a dozen faults in ten minutes, and no full disk, say less than its hundreds.

## A fourth timetable, with second deaths

For [the check after recovery was made fast](promise-check-fast-recovery.md#the-closing-check), with the same machines and load, `--for 630s`.
Five servers split ahead as shipped, three with `--split-ahead-kb 64 --split-ahead-interval-ms 250`, and two not at all. The coordinators had
`--short-tail-kb 256`. This drill does not count which ways of recovering were taken.

| at | fault |
|---|---|
| 20 s | 0 goes silent and loses power, for 35 s; the servers of 3 and 2 are killed 4.5 and 6 s later |
| 70 s | the clock of 1 ahead 27 h, and that of 3 back 40 h |
| 80 s | 1 and 4 against 2 and 3, with 0 reaching all, for 75 s |
| 170 s | 2 paused for 90 s; the servers of 4 killed 2.5 s later; from 205 s no other rack hears 1 for 25 s |
| 275 s | 8% loss, reordering, doubling and delay on 0 for 30 s, in which the servers of 1 are killed |
| 320 s | all lose power |
| 375 s | 4 is destroyed, until an empty one starts at 480 s; the servers of 0 killed 3 s after it went |
| 529 s | all lose power, 4 s after 3 did |

| commit | seed | acknowledged writes | operations completed, rolled back | longest outage | violations |
|---|---|---|---|---|---|
| `b8e10b5` | 389796148 | 2,063,175 | 4,879, 1,427 | 19.6 s | none |
| `916d632` | 1876530384 | 2,064,631 | 4,530, 1,493 | 21.7 s | none |
| `fa70730` | 738435563 | 2,055,712 | 3,809, 1,282 | 31.5 s | none |
| **`4bc3a9f`** | 1009971939 | 2,052,335 | 4,191, 1,303 | 29.4 s | none |

The four cost 19.6 core-hours. The first three commits passed here, and failed chaos on one machine. In the last run the delay was 30 to 60 ms,
and the servers of 1 were killed at 285 s; for the others these were not noted.
