# Telling hundreds of servers of a lost rack

## The problem

With 600 servers and eight files a shard, the last heir was told 0.8 to 1.1 s after a rack's loss, though marking its 40 logs took 30 to 60 ms. The fences began up to 0.45 s after the verdict.
Their record had to get past five calls to each of 560 survivors: the suspicion, a draft, the verdict, the sealed tails, and the command. The drafts were 16 MB. Giving those calls network threads of their own had gained nothing, so the cost was the work itself.

There were also two ways to assign an orphan, and the fencer chose between them on seven conditions. A log with no entry since its checkpoint took the slow way, 0.4 s later.

The floor is 0.17 to 0.2 s for the verdict, two appends, one mark in the catalog and two hops: about 0.27 s.

## The design

- **Waves.** Calls to six or more servers of a rack go in one call to a relay there, which makes one call to each. A part that several share, such as a dead log's description, is sent once.
- **Neighbours as heirs.** A dead server's heirs are in one rack where that costs no balance, so its commands are one call however the fences end. Its shards had all been in one rack before, too.
- **Riding along.** Amid a recovery, drafts and tails wait 16 ms for each other, and the verdict waits for the commands.
- **Packed drafts.** A file is three numbers. The heir finds its locator in the dead server's manifest, or else in the catalog.
- **One way.** The fencer hands every log on ahead of the state, also after looking for flush notes. A plan is a cached placement, and one rule chooses heirs, early or late.

## What each gained

`ReassignmentBenchmark 600` runs the real coordinator among servers that are only answers: 16,000 orphans, eight files each. It counts from the suspicion to the last command. Each row is one run, on four cores that other work saturated.

| | the coordinator's calls | their KB |
|---|---|---|
| neither | 1,872 | 20,080 |
| only packed drafts | 2,016 | 2,143 |
| only waves | 111 | 20,878 |
| both | 109, and 121 in another run | 1,531, and 1,575 |

**The aims of under 100 calls and 1 MB are both missed**, narrowly. A packed orphan takes about 85 bytes. On slow cores the drafts and tails do not meet in one wave: `WavesTest`, where work takes no time, allows 60 calls in all.
The simulation also shows an idle log's commands within 60 ms of the verdict. Choosing neighbours as heirs, and riding along, were not counted alone.

The aim of 0.35 s for the last command **has not been shown**. Our one run of `drill fleet` with 600 servers, cut down to 60 file nodes and an empty catalog, had eight busy cores. It took 2.0 s, of which storage's seals took 1.5, and made 201 calls with 1.9 MB.

## The options

| option | verdict |
|---|---|
| Two waves, with the suspicion inside the drafts' | Not built. Other servers' writes and reads wait for the silent nodes until they hear, and the drafts are ready 20 to 50 ms later. So there are three waves, and the first is 15 calls |
| Each wave to two relays at once | Not built. It doubles the bytes and every server's work in each loss, to save 0.1 s in the rare one where a relay fails too |
| Drafts of ids only, with the files taken from the manifest and checked by a digest | Designed, and dropped. It would be 0.3 MB. But each shard that has flushed since its checkpoint needs a second trip to a busy coordinator, and the digest reads every file's reference anyway |
| Leaving out each file's size, which is half of a packed draft | Not built. A server's report of an open has a fingerprint of the sizes, by which a lost record is made up for |
| Heirs in every rack, as before | A dead server's commands would be 14 calls, and each batch of fences another 14. Not timed |
| Telling only a machine's own users of a suspicion | Not built. With 3,200 files on a server and three copies of each, every server reads from nearly every file node. A false suspicion now costs 30 calls where it cost 1,200 |
| One record for each shard, in place of eleven collections | Five maps became one. The others are queues, whose order is their point |

## What we got wrong

The first version gave a relay a fixed time, about 0.1 s, and then tried a second relay, and then called each server. On four saturated cores with 300 servers, everything was late, so everything was sent three times: 142 waves and 957 direct calls.
Now a relay is late only once three quarters of the waves that left with it are answered, or after a second. A relay waits in the same way for three quarters of its own servers. `WavesTest` has both a silent relay and servers that are all slow.

Three tests turned out to have passed by the luck of their one seed, which any new thread shifts. Two were real faults: [emptying a drained server](../bugs/emptying-a-drained-server-cost-half-a-minute-each-time.md), and [a quiet table behind a flood](../bugs/a-quiet-table-waited-behind-a-flood.md).

## What it costs

- A relay that fails at the verdict keeps its rack's heirs waiting 0.12 s. If no relay at all answers, the commands are 2 s late.
- A shard that still refers to an earlier dead log is not packed. So a second loss before the heirs have flushed sends up to 6 MB.
- An heir whose draft is not confirmed by the time of the fence is sent it again with its command. After a takeover that is usual.
- A command's answer can wait for a slower heir in the same rack. No client waits for that answer.

## The order of events in brief

As soon as a rack is suspected or a server is dead, the coordinator shares its shards among the survivors. It sends each heir a *draft* of its commands, which names a file in about six bytes, and the heir [reads ahead](recovery-after-the-fence.md) the manifest, the outlines and the ends of the runs. Once the log is sealed, with a tail of up to 16 MB, it [loads the shards](opening-before-the-command.md) into memory. Nothing is recorded or served yet, and a command with other files or a longer log has them loaded afresh.
Each dead server's orphans go to its own share of the survivors, so that an heir reads few logs. Those heirs are in as few racks as can be.

After the fence, one record assigns the orphans. It also gives each a reference to its unflushed edits in the dead log, which parts of the code call a *bequest*.
Applying that record to 16,000 shards takes the coordinator longer than writing it. So it is [logged first and applied afterwards](reassigning-a-rack.md), and the commands leave as soon as it is durable. They only name the drafts, which keeps them small.
No other work runs until the coordinator's state has caught up. A plan is only a placement that was worked out early. If it no longer holds, its shards are placed anew, by the same rules.

A coordinator does not call hundreds of servers one by one during a recovery. What it has for six or more servers of a rack goes in one call, a *wave*, to a *relay* in that rack, which passes it on and returns the answers.
A lost rack takes three waves: the suspicion, the drafts with the sealed tails, and the verdict with the commands. A new coordinator's roll call is one more.

A relay decides nothing, and each server checks what it is passed as it would check the coordinator's own call. If a relay has not answered after about 0.1 s, while most others have, a second is tried, and then each server is called directly.

Standbys keep connections to all servers, and relays keep theirs to their neighbours, so a recovery [makes none](warm-successors.md). A new coordinator tells waiting clients of itself first, and takes up with its servers over half a second.
