# One list of who holds a file

## The problem

Five places each listed by hand what keeps a file: `ClusterImage.namedFiles`, the sweep, the invariants, the survey of losses and its report. Snapshots and bulk loads had to be added to each, and two reviews named that as a source of bugs.
Snapshots that are manifests in storage will be one more holder, and a holder that the sweep does not know loses its data. The simulation could not have noticed: it asked `namedFiles` too, and only every 100 ms.

## The design

`FileHolder` is a sealed list of eight kinds: a shard, a snapshot, a bulk load, a restore, a server, a recovery, a dead log and a checkpoint. Each says what it has as `Hold`s, of five kinds:
rows of a sorted file, edits in a dead log, a whole log or file of runs, and the folders of an epoch or a server, in which files may yet be reported.
`Holdings` adds them up for the sweep, the invariants and the check, and `LossIndex` matches them against losses.

| what somebody adds | what stops compiling |
|---|---|
| a part of the cluster's state | `FileHolder.allIn`, whose pattern names every part of the image |
| a kind of holder | that holder, until it says what it holds and what operators call it |
| a kind of hold | `Holdings`, `LossIndex` and `Hold.countedPath` |
| a standing of a reference | the holders of shards and of snapshots. `SortedFileRef.Standing` replaces its two flags, whose fourth combination had once been forgotten |

A snapshot of manifests needs a kind of hold that names the manifest. `Holdings` is built off the core's thread, so it can read that from storage, and must then fail the whole sweep if it cannot.

| option | verdict |
|---|---|
| Each record of the state implements the interface | The list would be a `permits` clause, and the rules would lie in eight files again |
| Derive the counts of references from the list too | Each change would have to compare its holders before and after, on the core's thread, and a snapshot has millions of references. `FileRefCounts` is still kept by each change, and the invariants recount it from the list |

One answer changed. A file that one snapshot has given up used to be excused for every holder. It is now still missed if another has not given it up.

## How it is checked

`NamedFileWatch` runs in every seed that has a watchdog.

- After each step of the newest coordinator, all that the state newly names must be in storage. At each deletion, neither the latest state nor the latest durable one may name the file.
- It finds references by reflection, wherever in the image they lie. So it shares no list with what it checks.
- A real sweep comes every five minutes, which few seeds reach amid their faults. So every 100 ms it works out what a sweep would delete, and no later state may name that.

It takes 6% of a simulation's samples.

| planted bug | caught in seed | as |
|---|---|---|
| `sweep-ignores-servers` | 1 | named, though a sweep would have deleted it |
| `sweep-ignores-restores` | 1 | the same |
| `sweep-ignores-unreported-files` | 1 | the same |
| `sweep-ignores-loads` | 1 | would be swept, though it is named |
| `sweep-ignores-snapshots` | 1 | the same |
| `sweep-ignores-cleared-files` | 1 | the same |
| `sweep-ignores-checkpoints` | 3 | the same |
| `shared-file-collected` | 1 | named, but missing |
| `garbage-before-durable` | 1 | deleted, though it is named |

The last was not caught in two minutes of the main seeds while the watch knew only the latest state, which has already let go of the file. It is caught in the seeds with snapshots now that the watch knows the durable one too.
A first `sweep-ignores-cleared-files` swept only a cleared file that no undo shared, and was not caught in two minutes either. So that case may not be reached by those seeds.

Not done: a model in Spin, and a recount of `FileTotals`, which decides no deletion. No bug was planted in the holders of recoveries and dead logs, and the watch does not see flush notes.
