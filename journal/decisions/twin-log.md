# The procedure log is written twice

## The problem

Only the coordinators' state says which files make up each shard. Data files cannot rebuild it: range deletes, clones and the order of loads exist only as references. Two snapshots were kept, with the log from the older one, so each entry of the log lay on three disks and nowhere else.
Three bugs came of that: [N6](../bugs/lost-procedure-log-went-unnoticed.md), [CO8](../bugs/blind-standby-defeats-the-rescue.md) and [OT16](../bugs/resignation-drops-the-only-state.md). Each fix relied on one process staying alive with the state in its memory. Three lost disks cost any other file's rows. Here they cost every table.

## Options

The first design wrote each entry to a twin, and then to the log. A taker needed only one of them, its first entry said where the last term had ended, and a reader that had read further reloaded its state. Thinking it through for the model showed three faults.

- It puts a second sync after the first, in every commit of a recovery.
- A taker that has only the twin adopts entries that the log lacks, and acts on them. They then lie on three disks again.
- An index does not say where a term ended. A taker may write its first entry to one log and die. The next sees only the other, reads the term before anew, and finds it longer by one. Two different entries then have the same index, and both seem to follow on.

| option | verdict |
|---|---|
| One after the other, as above | Not built. Its cure for the second and third faults is what makes it safe to write both at once |
| Both at once, and a taker keeps the shorter | It must then hear both, which is the case that the twin is for |
| Both at once, and a reader that went too far reloads | A reload takes seconds at full size, just when a standby is wanted |
| Both at once. Readers hold back what is not known to count, and a taker writes it again | Chosen. It is how Paxos treats a new leader's open slots, with both logs as the quorum for a write and either as that for a read |
| Six copies of one log | It changes sealing, spares and repair in the file service, and HDFS would need its own change |

## The protocol

Each entry has a *commit mark*: how many entries both logs had when it was sent. A reader applies only what a mark covers, so it is at most a heartbeat behind, and never takes anything back.
A taker fences both logs, and reads one that it has fenced to its end. It carries over what is still held back, which is usually one entry and seldom over five. Carried entries replace nothing in a reader until the generation's first new entry follows them, and count only with it.

The taker waits up to a third of the limit on a takeover for the slower fence, and reads the longer log. The model does not need that. It means that [old disks](../bugs/two-old-disks-look-like-a-shorter-log.md) must now take both logs back before a record is lost.

**A wrong guess.** I first thought that running indexes would still show any gap, as they had with one log. They do not. A stale standby can hold back two surplus entries of generation 1, take generation 2's dropped and reused name for an empty log, and find that generation 3 follows on exactly. It would apply the surplus. So a mark also names a generation whose logs both have its last entry, and the reader must have that entry from there or later.

## The model

`store/procedure/src/test/spin/twin.pml` has three generations with rival takers, either fence, a standby that changes logs at will, and a restart that finds any one log of each generation. It has 4.1 million states, and takes about 15 s. It catches each of these mistakes:

| mistake | what breaks |
|---|---|
| `ONE_LOG_ACKNOWLEDGES` | A restart lacks an entry that counted |
| `READ_BEFORE_THE_FENCE` | Two entries count at one index |
| `APPLY_WHAT_ONE_LOG_HAS` | A standby applies a surplus entry |
| `SURPLUS_IS_NOT_CARRIED_OVER` | A reader with the other log meets a gap |
| `HELD_BACK_ENTRIES_ARE_DROPPED` | A taker forgets an entry that counted |
| `CARRIED_ENTRIES_REPLACE_AT_ONCE` | A taker that dies among them cuts off the rest |
| `CARRIED_ENTRIES_COUNT_ALONE` | What counted is lost with a generation that has no new entry |
| `INDEXES_ALONE_SHOW_A_GAP` | The wrong guess above |

Its first run found a violation in the sound design. That was the model's own: a loop's counter was declared `hidden`, and the violation went with that word. The model leaves out snapshots, and the twin's creation.

## Keeping them apart

| option | verdict |
|---|---|
| Each new segment avoids the other log's nodes | A log has a successor and up to four refuges ready. Small clusters have too few nodes to avoid them all, and the two writers would have to agree |
| Sides by a hash of the name | Stable, but six nodes can fall five to one |
| Sides by turns, in the order of rack and name | Chosen. It needs no state, and each side has a share of every rack |

On the file service a writer takes a copyset that lies on its side, or else one that mostly does, or else any nodes with the side as the last tie-break. So repair has no reason to move it, and the two logs never have the same three nodes. With three nodes they share all, and nothing fails. On HDFS the side's DataNodes are passed as favoured nodes.
A side is a wish. Repair does not know of it, an unhealthy node overrides it, and a new node shifts the turns. In each case the two can come to share their nodes. We thought that two snapshots would end that, but [it takes a coordinator that looks](../bugs/state-came-to-share-three-disks.md).

To survive is not to be readable at once (TL3). After a power cut no copy is a witness, so a seal needs two copies of every open segment, spares included, or an answer from all three. A log's spares lie on both sides. Three silent nodes can therefore block both fences, even where the two segments in use share no node. Nodes that are started on empty disks give the missing answers, and the manual now says so. To believe a lone copy would be unsafe with an old disk, so we left the rule alone.

Snapshots take turns between the sides, and a reader passes over one that is out of reach. It must not conclude from that that the log is damaged, so it waits if no other leads on.

## Beginning the twin

A generation has a twin for all of its life or not at all. To begin one in the middle, an empty twin could not be told from one that the writer does not use yet, and fencing it would stop nobody. So a coordinator hands over once when the cluster is finalized to version 11. A new cluster has a twin from its first generation.

Only the process that made a generation's log makes its twin, since otherwise a rival that writes one log could own the other. It does so beside the fences, so a takeover does not wait for it.

## Tests

`TwinLogTest` has a directed case for each rule, and `LostProcedureLogTest` destroys the file nodes of either log with both coordinators. One seed in three of the main simulation loses every copy of the logs or of the twins three times, often with the active coordinator, and one snapshot (`StateLosses`).

## Cost

Twice the appends and the room for the procedure log. A commit waits for the slower of two appends, and a takeover for the slower of two fences.

The commits just before and after, `771d1361` and `e4828fa9`, took turns on a machine of 32 cores that ran nothing else. Every drill found every answer right.

    ./refloat drill rack-loss --shape small --log-mb 64 --warm-up 8s --observe 4s [--with-coordinator]

| blackout from the fault, s | one log | with the twin | medians |
|---|---|---|---|
| a rack | 0.456, 0.428, 0.394, 0.446 | 0.395, 0.400, 0.367, 0.383 | 0.44, 0.39 |
| a rack with the active coordinator | 0.542, 0.597, 0.448, 0.428 | 0.559, 0.463, 0.438, 0.501 | 0.50, 0.48 |
| seconds that the virtual processors waited for the host's, in both drills of a turn | 35.8, 17.1, 4.1, 0.6 | 17.6, 3.4, 1.8, 1.2 | |

No cost shows. That the twin's runs were quicker is no gain of its own: nothing in it could make them so, and the host held the others up more. The first drill of all was stopped after 55 s, when it had printed its result. An earlier attempt measured nothing, since the drill refuses `--observe 2s`.

The simulation has no such noise. This is `RackBlackoutTest`'s scenario with seeds 1 to 11, on one build at two cluster versions:

| blackout in virtual ms: least, median, most | version 10, one log | version 11 |
|---|---|---|
| a rack | 224, 239, 250 | 232, 247, 253 |
| a rack with the active coordinator | 257, 279, 296 | 269, 291, 306 |

So the twin costs a recovery about 10 ms. Writing one log after the other was not built, and so not timed.

## Planted bugs

The simulation's seed 1 catches `one-log-acknowledges`, `surplus-entries-applied` and `takeover-without-fence`, which was planted afresh.

## The rules in brief

Storage's nodes are dealt into two *sides*, each with a share of every rack. The log lies on one side and the twin on the other, and snapshots take turns. Two snapshots are kept, with the logs from the older one.

- Either log may be ahead by a few entries. So each entry says how many counted when it was sent, and a reader holds back the rest.
- Fencing either log stops the writer, and either has all that counts. A taker fences both, waits half a second for the slower, and reads the longer.
- What a taker has read but does not know to count, it *carries over*: it writes those entries again at the start of its own logs.
- A reader that fails on one log turns to the other, and passes over a snapshot that is out of reach.

`twin.pml` is the model, and the journal has the options and the cost. A cluster at version 10 has no twin. When it is finalized its coordinator hands over, and the next generation has one.
