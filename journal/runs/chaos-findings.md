# What chaos has found

Each entry is a violation that `./refloat drill chaos` reported. A seed fixes the draws and not the timing, so it
rarely repeats one; the regression test does.

## 1. A backlog of scans starved all reads for over a minute

**Seen** (seed 504352576, `--minutes 4`, load average 200-340 on 32 cores). After a loss of the whole cluster and half
a minute of further faults, everything was healed and every shard had an owner. Yet some 250 requests went unanswered
for over 60 s; all that were printed were gets and scans. No node logged a reason. Nothing was lost.

**Cause.** Found by reading the read path, not from a profile of that run. Reads take turns, first come first served,
and nothing limited the wait. Each scan is a call of its own, so an outage saves up hundreds. Once the wait passed the
client's 5 s timeout, every scan was served after its caller had left and asked again, which kept the queue that long.
Gets stood in the same queue. The busy machine started it, but any slow storage could.

**Fix.** A read that has waited 1 s for its turn is refused with a retry hint, at no cost. A batch of gets now counts
its own time limit from its turn: counted from arrival, a long queue would leave it one get a call.
`ReadBacklogTest` sends 3,000 slow scans at once: the last answer came after 116 s of virtual time, and now within 5 s.

## Runs so far

On 32 cores shared with other work, at load averages of 45 to 340. The drill's own needs were measured at about 6 cores
(half of that in restarted JVMs) and 3 to 4 GB.

| seed | minutes | faults | operations | acknowledged writes | result |
|---|---|---|---|---|---|
| 1935260887 | 2 | 36 | 652 | 80,810 | passed |
| 702749394 | 7 | 86 | 1,115 | 250,177 | passed |
| 504352576 | 4, stopped early | | | 51,144 | finding 1 |
| 2146425043 | 5 | 55 | 1,166 | 183,005 | passed, after that fix |
| 1170148523 | 10 | 147 | 3,169 | 369,878 | passed, after that fix |

Not a violation, but close: at the end of a storm the last shard still took up to 34 s to answer. In the
one such case that was read, a loss of the whole cluster, about half went on starting JVMs and half on the clients' backlog.

## 2 and 3. A handshake without end, and reads that held their turn for the lease

Both came from [the independent check](promise-check.md), which has the evidence. Keep-alive now runs without calls
(`GrpcNetworkTest`), and a small reply gives its turn back before it waits for the lease (`ReadBacklogTest`). The second
shows that the cause given for finding 1, read from the code, was only half of it. Gets also got turns of their own, and a
client now has at most 64 scans in flight to a server; those came from a first guess, and stay as bounds.

## A failure of the simulation that was the simulation's

Nine of 5,000 seeds at `5537dd9` (219500411 is one) ended in "nobody is recovering incarnation 1". After the final
restart a new coordinator had said that all was at rest, before it had heard of the deaths, and the check ran a
millisecond into their recoveries. The run now first waits until every server has joined again. All nine pass with it.

## 4. A closed connection was reported as a bug

Finding 3 of the independent check. gRPC gives `UNKNOWN` for a write to a socket that has just closed; since `980cd63`
we call that `UNAVAILABLE`, and retry. Afterwards seed 1775665968 passed four minutes (84 faults); it had failed in a run of ten.

## 5. A coordinator cut off from the catalog alone stayed active

**Seen** at `980cd63`, with `--minutes 4 --seed 1563313899`: a shard was offline for 70 s, until the cut was healed. This
breaks the brief's 60 s. No write was reported lost.

**Cause**, from the logs. The active coordinator could reach the servers and the file nodes, but no catalog member. Appends
need no catalog, so its own log went on and the standby saw no reason to take over. But a fence does need it, so
`WalFencer` logged "Cannot fence logs/19 yet" and kept trying.

**Fix.** The active coordinator asks storage for the generation once a second. After 6 s with no answer, every entry
of its log asks to be relieved. A standby counts that as silence, but only while it can reach the catalog itself
(`StorageProbe`, `TakeoverTest`).

The first idea was to resign when a fence kept failing. It was not built: when the catalog is down for everyone, nobody
could succeed the one that resigned, and clients would lose the shard map for nothing. It would also have waited for a
death before it acted. Asking through the log needs no link between the coordinators.

## The simulation, after findings 2 and 3

At `4b32e7e`, seeds 330000000 to 330009999 had no violation: 215,697 faults, 992,484 operations and 47 million acknowledged writes.

    seq 330000000 500 330009999 | xargs -P 10 -I{} ./refloat drill simulation --seed {} --seeds 500

## 6. A server cut off from the catalog alone kept its shards, and was given more

**Seen** by the simulation, once it had the fault that finding 5 showed it to lack. Every fourth seed now ends with a
`CatalogCut`: for 100 s, one coordinator or up to half of the servers can append and read open files, while every other call to
storage hangs for 15 s and fails. Operations run, up to two servers are killed, and no outage is excused. It follows the
seed's other checks, on a table of its own, so it takes nothing from them.

With the product as it was at `22f2f37`, `./refloat drill simulation --seed 0 --seeds 60` failed 9 of the 15 seeds that have a cut, with
rows unanswered for 69 to 100 s. Seed 53 was finding 5. In the other eight the victims were servers.

**Cause**, read from the code. Such a server heartbeats and logs, so it passed for healthy. It was given shards that it could
not open, which cost 30 s or more each time, and could be given them again. What it owned it could not flush, so writes
stop once its memory is full. Splitting was safe already: another server overtakes a slow splitter.

**Fix.** A server reads a counter from storage every 2 s, and its heartbeats say how long the answer is overdue. From 3 s on, the
coordinator asks the catalog too, and only time in which it gets answers counts. After 3 s of that the server gets no more work, and
after 10 s it is evicted. It cannot come back while the cut lasts, since it cannot create a log (`LostCatalogTest`, `LifeCycleTest`).
With this and the fix of finding 5, seeds 0 to 107 pass. Timing the real calls instead was not built: a large flush is slow
without being cut off, and an idle server would learn only once it had been given a shard.

**Still open.** When more than half of the servers are cut off, they get no new work but none is evicted, lest a few be buried under
everyone's shards. Their shards then stop taking writes when memory is full. The simulation does not try that, nor a cut-off standby that
goes on following the log, and the fix has not been aimed at with real processes.

A wrong turn: the new load first had the same seed as the old, so it drew the same tokens, and its operations were rightly taken for retries.

## 7. A backlog of reads drained too slowly, and in no order

**Seen** at `946233b`, seed 1376214012, by [the independent check](promise-check.md): after the faults had ended, 154
requests took 60 to 65 s. The four runs beside it peaked at 43 to 54 s. Nothing was lost. This was the third time that
we had "fixed" a read backlog, and the first time with thread dumps.

**Cause.** A server with a heap of 256 MB has four turns for gets, and a batch's gets were read one by one. 84 of the 96
holders of a turn in the dumps were waiting for a block from a file node. So it answered four reads for each round trip,
which on a busy machine was barely what arrived. And our last fix, that a lane sends its oldest first, did little: a refused
request backed off *outside* the lane for up to a second, while new ones walked in.

**Fix.** A large batch, or any read that finds no turn free, first brings its blocks into the cache, side by side and
without a turn (`Prefetcher`). More turns would have been simpler, but a turn is what bounds the memory of large replies;
a prefetch holds one small block. A request that the server did not reach goes straight back into its lane, and the lane
halves its calls, so the queue forms in the client, in order (`ReadBacklogTest`, `LaneTest`).

## 8. A power cut made two sound catalog disks look damaged

**Seen** at `946233b`, seed 185705589: after a loss of the whole cluster the catalog never came back, and said that most
members had an empty or damaged disk. One had been wiped. The other two had suffered only the power cut.

**Cause.** Both had been in the minority of a partition, and held five entries that a new leader overruled. Ratis cuts such
entries off and renames the file to its new last index, but does not sync the cut. The power cut kept the name and brought
the entries back, and our own check took a file that was longer than its name for damaged. It stopped rather than guess,
so nothing was lost, but it needed a human.

**Fix.** The name is believed, and the file is cut again (`DamagedFilesTest`). It took some three hours of chaos to line up
a partition, a wiped disk and a power cut within half a minute.

## 9. A shard that kept moving never finished a compaction, and stopped taking writes

**Seen** at `9bfd9ec`, seed 709274954: with no fault in force, a write had no answer for 70 s. For two minutes one server
after another said "the shard has too many files until it is compacted". No compaction had failed.

**Cause**, from reading, since a cancelled compaction is not logged. Each move, split or merge cancels the shard's
compaction and adds a file. A shard that was behind merged its *oldest* twelve files, which are the largest. Once that took
longer than the gap between operations, it never ended, and at 64 files writes are refused. The files probably slowed the
reads of finding 7 too.

**Fix.** A shard that is behind merges the neighbours that remove the most files for their bytes (`CompactionTest`, in
which only short compactions may end). Making a close wait for the compaction was not tried: it would lengthen every move.

## 10. Two catalog members never got over a full disk

**Seen** at `95724ab`, seed 1573560405: one member was cut off, two others had had a full disk for 2.4 s, and the catalog
committed nothing for 70 s, until the cut was healed.

**Cause.** The disks filled just as Ratis began a new file of its log. After any other failed write it closes the log, which
we notice. After this one it leaves the log open and fails every later entry, so both members looked sound and followed
nobody. A trial of 115 full disks an hour earlier had not hit that moment.

**Fix.** Ratis tells the state machine of each entry that it fails, and the member then rejoins (`CatalogGroupTest`).

## 11. A full disk counted as a restart

**Seen** at `661d174`, seed 1874692125: two catalog members were cut off, a third had had a full disk for 8 s, and the catalog had
no leader for over 70 s, though three sound members could reach each other.

**Cause.** A member whose log has failed rejoins as a new process would, and so must hear three of the other four. The fix for
finding 10 had left that rule in place, and the closing check after it had not lined the two faults up.

**Fix.** A process that has not restarted checks its disk against [what it has promised](../decisions/catalog-ratis.md#a-leader-that-stopped-on-a-full-disk)
(`CatalogGroupTest`, for a leader and for a follower).

## 12. A backlog overflowed a client's stack, and its channel to one server never worked again

**Seen** at `b8e10b5`, seed 96863799: one server's shards gave the drill's client no answer for seven minutes, through a restart
of every node. The coordinator had them open, no node logged anything, and a new client read them.

**Cause.** A heap dump showed gRPC's lock for that channel held by a thread that was idle, and calls that had never ended. Only an overflow
of the stack can leave it so. A call to a server that is down fails before it returns, and the router then sent the lane's next
batch from deeper in the same stack. Scans go one to a call, so a backlog of them was enough. The overflow itself was not logged;
a test showed the stack passing 1,000 frames. The simulated network never fails a call at once, so no seed could have found this.

**Fix.** Such a failure is heard of on another thread (`RefusedConnectionTest`).

## 13. Cold gets are served no faster than they come

**Seen** in three runs, at load averages of 160 to 225 on 32 cores. After some 30 to 40 s of faults there is a backlog.
Writes and scans catch up, but gets are answered at 160 to 450 a second while 250 arrive, and a server says all along that its batches
are taking too long. At `916d632`, seed 93138295, a shard took 65 s. At `fa70730`, seed 763931925, one took 69 s; and with seed 235428019, whose logs we
did not study, 57 requests waited over 60 s. Nothing was lost, and no answer was wrong.

**Two guesses that were true, and not enough.** A batch fetched its rows side by side for a second, and then read the rest one by one. And a full
cache turned away blocks that were not yet popular, keeping 19 of 256 that had been fetched ahead (`BlockCacheTest`). `fa70730` mends both, and failed as before.

**What thread dumps then showed.** Nine were taken of servers that were refusing reads, in the runs beside the one that had failed. The busiest servers used
about 0.4 of a core, so they were waiting and not computing. In five dumps all 4 turns for gets were held, and nearly every holder was waiting for storage at its first
seek. Behind them stood 7 to 41 calls, with only 8 to 29 reads in flight.

**The cause.** With a heap of 256 MB the cache keeps about 580 arrivals of 16 KB. Two batches of 256 gets, with the scans and the writes' rows, fetch more
than that, and a batch may then wait a second for its turn. So its blocks were gone again, and it read them one by one. `ReadBacklogTest` repeats it.

**The cure.** Gets no longer fetch ahead and read later: they are [made side by side, without a turn](../decisions/server-small-reads.md).
