# From the fence to the client's answers

## The problem

Once a lost rack is detected in 0.2 s, most of a blackout comes after the fence. On four cores, 50 orphans of a killed server were fenced after 170 ms, and back after 504.
A profile of all nodes showed that the recovery's own work is small: opening shards had 18 of 969 samples, and the live load alone had 795 in as long a time before the fault. The time goes into steps that wait for each other. So we removed steps.

## What each change gained

Real runs on a shared machine differ by more than any one change gives. So each was switched off alone in virtual time, where a read, a listing and an append take 5 ms each, and a fence 25. Each heir gets 29 shards, as at Tidewell.
These are medians of nine runs, from the kill until a get of every shard is answered. With no change it takes **86 ms**, and with all **55**. The floor is 49: the death's record, the fence, the assignment's record, the read of the log, the confirmation, and eight messages.

| change | without it |
|---|---|
| **Heirs hold requests** for up to 0.5 s of an opening, and clients send the backlog at once. Before, one scout backed off, and the rest followed its answer | +10 ms |
| **`Prepare`.** On suspicion, or beside the fence, the coordinator picks heirs (`HeirPlanner`). They read the manifest and the ends of runs and files (`ShardPreparer`). The choice is kept, so placement leaves the blackout too | +5 ms |
| **No search for flush notes** if the log still has all since the last manifest. It was a call to the catalog and a turn of the core | +5 ms |
| **Quiet shards open as memory allows,** and not 16 at a time | +5 ms, with no `Prepare` |
| **Files' ends are read beside the log,** and not after it | +5 ms, with no `Prepare` |

`HeirsTest` makes one kind of call slow, and so counts the steps. With reads of 60 ms and a fence of 180, the blackout fell from 371 ms to under 200. `RackBlackoutTest` loses a rack on the simulated file service: the heirs have their commands 20 ms after the verdict, and no timer lies between.

Three more changes cost nothing in virtual time, as they save processor time or a rare wait. None was timed alone:

- **No round of the map begins while orphans wait for their fence,** for at most 0.5 s. That news was of no use to clients, and the rest after it delayed the news of the heirs.
- **Commands are built off the core's thread.** An earlier profile gave them 22% of its samples at 16,000 orphans.
- **Witness rounds** pass over a suspect rack, and do not wait for a lost one. A request still waits up to 100 ms for a witness before the suspicion.

## With real processes

One build had the changes switched off and on in turn, but for the last two. All 14 processes shared four cores, on a machine with a load average of 160 to 220.
The drill was `rack-loss --shape tiny --data-mb 10 --writes-per-s 300 --lose server --fault kill --losses 3`, with two seeds. Each cluster's first loss comes first.

| ms until the last shard is back | off | on |
|---|---|---|
| from the fence | 449, 308, 347; 392, 296, 201 | 400, 225, 207; 211, 272, 142 |
| from the kill | 691, 457, 505; 587, 452, 324 | 647, 399, 386; 370, 375, 228 |

**The aim of 0.25 s was met in one loss of six.** Detection and the fence took 86 to 247 ms of each. The longest phase after them is now from the last opening to the last answer, 68 to 172 ms. The probe alone took 66 to 113 ms in an earlier run with no fault.
Two silent losses of a rack, with the changes on, were back 485 and 511 ms after the fault.

`drill pauses --shape tiny --each 30` fills those cores, so that even its idle measure is 48 ms. In one run each, the medians of a move, split and merge fell from 290, 242 and 302 ms to 237, 129 and 228.
**That shows nothing about the aim of 50 ms at p99.** A move still has [its five syncs](coordinator-pauses.md).

## Wrong guesses

- **The command always reaches the heir before the client does.** In two or three runs of nine the news won. The whole backlog was refused, and waited 15 ms more for the news of the opening. A request for an unknown shard now waits 50 ms for a command.
- **`FileReader.beginRead` reads ahead.** Only the file service's does. `Prepare` now finishes each read on a thread, which also takes the checksums out of the blackout.
- **Plan among the servers that are responsive.** A new coordinator has heard only some by then, and would have given them everything.

## Not built

| option | why not |
|---|---|
| A call with which a client awaits an opening | It holds no memory, but costs a round trip more than holding the requests |
| Heirs that rehearse openings, to keep the code compiled | Interpreted code had 6 to 10% of the samples in a first loss, and the compiler 9%. Opening had 2%, so little of that is a rehearsal's to save |
| Scans in batches, for a cheaper probe | Scans share a stream already. Batches need a new message, and paging for each item |
| A close that is confirmed by its last report of files | It saves one of a move's five syncs. But a report whose answer is lost could no longer be told from one of an evicted server, and the log is trimmed by that answer |
