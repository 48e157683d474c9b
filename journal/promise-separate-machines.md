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
