# The storage drill: checking the file service from outside

The drill was written from the contract in `SharedStorage`, before the file service existed and by someone who
did not write it. Options that are not in bold were reasoned about and not built.

## What is checked, and how

Keeping every byte that was sent would make the drill's memory the limit. **Every entry and file follows from its
name and number** instead, so any reader can check any byte at any time. What is kept for a log is a few numbers
(`LogHistory`): sent, acknowledged, sent before the first fence returned, read, and what each fence said. Each answer
is checked against the others as it arrives, so the first violation stops the faults, close to its cause.

A log ends in one of four ways: three rivals fence it while its writer carries on and a follower reads along; it is
deleted under its writer; it is fenced before it is created; or its writer's whole client vanishes, and it is fenced
some faults later, often when no witness is left. Writers race for the names of files, and for a generation counter,
which is the quickest way to see a catalog go back in time. At the end everything is killed and started, and all that
was not deleted is listed and read again.

`WorkloadTest` plants ten lies in an honest storage, and each is caught. A storage that is only slow and unavailable
passes.

## Staying inside the fault model

The model allows one bad disk among a file's copies between repairs. For a wiped or old disk the drill waits until the
catalog says that all is repaired, and holds it to that. Corruption is harder: the catalog does not know of it until the
scrubber gets there. Making file nodes verify their copies would do the system's work for it, and waiting for a whole
scrub is slow. So **a corrupt disk stays in use through the next crashes and pauses, and is wiped before another is
spoilt**. The price is that this drill does not show that the scrubber finds everything.

The nastiest fault is `return first and old`. A minority of the catalog is paused, so that one rack's member is needed
for every commit. Everything is killed, that rack's disks are rolled back, and it returns with only the members that
were paused: a majority in which nobody knows the truth.

A killed process keeps what it had not synced, so this drill cannot catch a missing fsync. It has no partitions either.

## Which waits count

The targets let waits be reported apart while the catalog has no quorum. Setting apart whatever overlaps a slow probe of
the catalog would excuse the catalog for being slow. So **an outage begins only when the drill takes away the leader or
a majority**, and ends at the first linearizable read that is answered (or, if the drill took every node, when all are
back). An append that is still waiting when its log is fenced counts as a stall up to then. Waits are reported and not
judged, except that two minutes without an answer is a violation.

## Runs so far

All on 32 cores shared with other builds and tests, so the waits say nothing about the targets of 100 ms for a fence
and 500 ms for a stall. On a quiet machine, three runs had a fence p99 of 272, 90 and 96 ms, and a paused file node
stalled a writer for 116-124 ms ([benchmarks](../runs/earlier-benchmarks.md)).

| `refloat drill storage` | load average | violations | writes | faults | fence p99 | longest stall |
|---|---|---|---|---|---|---|
| `--shape small --seed 1616314362`, before repair existed | 23 | 0 | 5,424 | 6 | 230 ms | 355 ms |
| `--shape small --seed 1520332696`, before repair existed | 30 | 0 | 6,183 | 6 | 947 ms | not kept |
| `--seed 610983926` | 180 | stopped by a time limit after 500 s, build included; no result | | | | |
| `--seed 610983926` again, to see where the time went: it was slow throughout, not stuck | 180 | 0 | 383,599 | 23 | 1,062 ms | 1,503 ms |

That the small shape passed before repair existed shows its limit: with so few bad disks it does not test repair.

## A violation that was the checker's

`WorkloadTest` once reported a deleted log that was listed again. The contract lets a call that failed with `UNAVAILABLE`
take effect later, and a fence of a free name leaves an empty log; the test's storage lands such calls up to 3 s late. The
checker allowed for that only where a file had no winner. It now does for every name on which a creation, fence or commit
went unanswered, and for no other. What is found there just after a deletion must still be new: an empty log, or another
author's bytes. The store is not misled by such a log: it never uses a name twice, and its sweep removes strays.
An independent review found that this excused too much: such a name could come back later with its old contents, which
the listing used to catch. The final check now looks again at what each of those deleted names holds.
