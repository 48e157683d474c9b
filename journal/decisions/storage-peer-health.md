# One rule for slow file nodes

The client of the file service gave up on a slow node in nine places, each with numbers of its own: a log's writer after 100 ms, or 25 if it could afford it and there had been no unrest for 5 s; a
file's writer after 300; the making of a segment after 100, 300 or 1,000; a sealer after 10 or 40; and so on. Two lists of suspects and an average of read times lived in three more classes. Each
had been added for one incident, and an independent review found that nobody could say what the client does about a slow node.

## The rule

Set side by side, they were nearly one rule already, and `PeerHealth` now states it. **A node is a straggler once it has taken twice as long as its peers over the same work, and a grace on top.**
The grace depends only on what it costs to do without the node, and is a multiple of one setting, `--lag-ms`.

| doing without it costs | grace as shipped | used by |
|---|---|---|
| a repair, later | 10 ms | a fence that has enough answers |
| one more call | 25 ms | reads, followers, a fence that would like one more answer, and a log's early move |
| a new segment | 100 ms | a log's writer, and the choice of nodes for a segment |
| a whole copy | 300 ms | a file's writer, and settling for two copies |

For a write, the peers' time is that of the quickest copy of the same bytes. A read has no such twin, so each node has an estimate of its latency, a smoothed mean plus a deviation as in TCP. A read turns
to the next copy when it has taken twice what *that* copy is expected to need. So it does not pile onto a node that is known to be slower still. No node is expected to beat the average of all reads.

There is one budget, which earns a log one early move in 5 s and saves up three. "Unrest" is no longer a state: when many nodes are overdue, the budget is emptied. Only the first writer to suspect a node
pays, so the writers of one process now learn from each other. A node that the catalog calls overdue is left early whatever the budget.

Hedged reads do **not** draw on the budget, though the review proposed it. We had such an allowance and [removed it](catalog-among-600.md#hedging-on-a-slow-network), because on lossy links most reads rightly need a second copy.

The timeouts of calls now derive from `Timeouts`, which an operator sets and the simulation draws. The file service had 75 named durations and back-offs, and has 46. Those that are left are intervals of polling,
pauses between tries, and the timing of Raft's own calls.

## Readers learn where copies have gone

A reader asked the catalog again only when every copy that it knew had failed. Once repair had replaced two of a file's three copies, the silence of the third cost a whole timeout, though three good copies
existed. A reader now asks in the background, at most once a second, as soon as a copy is missing, or when it has asked every copy and one is silent or has failed. (That has [since been narrowed](recovery-recorded-locators.md).) A read that is waiting takes in the answer
(`CopyLocations`). We did not make readers ask whenever a holder is dead. After the loss of a rack that would be a lookup for most open files, just when the catalog is needed for fences.

`MovedCopiesTest` has the case for a file and for a log, in virtual time. With the lookup disabled a read takes 6 s, and with it the test demands under 0.25 s.

## Is it any slower?

Old and new took turns on eight-core machines, which these drills overload, so only the pairs can be compared. No run had a violation.

| | before | after |
|---|---|---|
| `drill storage --seed 11`, two runs each: fence p99 | 439 and 316 ms | 239 and 270 ms |
| append p99 | 126 and 101 ms | 72 and 83 ms |
| longest stall | 914 and 874 ms | 800 and 746 ms |
| `drill rack-loss --shape small --log-mb 64`, three pairs: blackout from detection | 0.70, 0.82, 0.66 s | 1.14, 1.14, 0.77 s |
| bystanders' p99 | 238, 228, 177 ms | 301, 281, 283 ms |
| five more pairs on a slower machine, with suspects no longer left early during a recovery | 1.62, 1.59, 2.33, 1.83, 1.98 s | 1.75, 1.62, 2.87, 1.71, 2.37 s |
| bystanders' p99 | 532, 457, 598, 477, 664 ms | 661, 476, 945, 660, 766 ms |

**So the first version was slower in a recovery**, in seven pairs of eight. We think that the estimate for each node was to blame. It has a ninth of the samples that the old single average had, so it saw the
recovery's load late, and reads were hedged just when that hurt most. That is why no node is now expected to beat the average.

In two more pairs with that change the blackout was 0.93 and 1.13 s before, and 0.91 and 1.31 s after. The bystanders' p99 was 237 and 385 ms before, and 357 and 510 ms after.
**So that was not the whole cause, and bystanders still wait longer than they did**, in all ten pairs. Still to be ruled out are the background lookups of readers that find a silent copy, and the hedge's margin of twice
the mean and deviation, where it was three times the mean.

## Two copies in one rack

An independent review emptied a whole rack's disks in the simulation, and in 2 seeds of 900 a log could then never be fenced. One of its segments had only two copies, both in that rack: a writer that
had waited long enough for a third copy settled for two without looking at racks. It now refuses such a segment while another rack's nodes are heard from. With that, 720 seeds showed no such log.
A segment that is made while only one rack is heard from still lay in that rack, [until later](storage-two-racks.md).
