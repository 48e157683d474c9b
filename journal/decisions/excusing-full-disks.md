# When chaos may excuse a refusal for lack of room

**The problem.** A storm may fill disks, and writes are then rightly refused. The judge allowed that from the first full disk until the cluster had been repaired after the storm, and counted every node that had ever been out. The data model's load allowed it at all times, and the side load's scans whenever a write might be refused.
So a store that went on refusing long after there was room, or refused for one full disk late in a storm, passed.

**Why it is not simply "while three racks are full".** A server goes by what it last heard from the catalog, which goes by what it last heard from the file node. A storm can hold up either message for as long as it likes.

| option | why not |
|---|---|
| A fixed time after the disks have room | A server that is paused for longer wakes up and refuses, rightly |
| Ask the catalog what it believes | A catalog that is wrong would excuse itself |
| Wait for a spell with no fault at all | Storms have none, so nothing would change |
| **Follow what each server and coordinator may believe** | Chosen |

`RoomWatch` keeps, for each of those, the file nodes that it may take for full or missing. A file node leaves that set once it, that node and the catalog have been left in peace for 15 s together. A node that was restarted gets 45 s more, which makes the promised 60 s.
A refusal is excused only while some such set has a full node and leaves under three racks. That holds for the main load, the side loads and the model's load alike, and no scan is excused.

**What it still excuses.** A refusal does not say which server made it, so one server that is away keeps the excuse open for all. Faults that keep changing which members of the catalog are away do the same. The times are generous, since a false alarm on a busy machine would teach people to ignore the judge. The gets of the model's load and of the side loads are excused when their writes are.

**Tests.** `RoomWatchTest`. Its cases of room that has come back, and of nodes that were away long ago, are refusals that the old rule excused. The two times were chosen, and not measured: no storm on real processes has yet been made to fill disks under this judge.
