# Files with one job

The six longest files of the product had 478 to 610 lines, and one test class had 2,200. We asked of each whether it had a second job. No behaviour or public name changed, but that `LogFencer` now logs the line about a slow fence.

| file | lines before | what left it | what stays |
|---|---|---|---|
| `Admin` | 610 | `CoordinatorCalls` signs and repeats calls. `OperationCalls` submits, waits and cancels | the public methods and their contracts |
| `ClusterState` | 573 | `DeadLogs` | the parts of the state, and the indexes of tables and shards, which one change must update together |
| `FileService` | 559 | `LogFencer` and `ListedLosses` | the contract of shared storage, put together from parts |
| `HostedShard` | 555 | `ShardLink`, a shard's tie to the log and the coordinator | its phases and commands, which share one monitor |
| `WritePath` | 515 | `LoadStamper` | making edits |
| `OperationRequest` | 478 | nothing | It is one list of public factories |

## Long test classes

The cases of `RunningTimeTest` and `StoreCommandsTest` became default methods of interfaces, one for each subject. A class for each subject was the plainer way. But each would have needed a twin for the second kind of storage, or a real cluster of its own.

JUnit orders methods within each file, and the cases of `StoreCommandsTest` share a cluster. So that class sorts them all together, by the rule that JUnit had used on the one file.

## Repeats

A search listed 515 pairs of like places in what was added since version 10. Only 42 were the same to the letter.

- `CoordinatorSettings` listed its 13 components in each of ten methods. It now copies them in one place.
- `RefloatTable` and `RefloatAsyncTable` share five getters of one line each, and the two mutators three. Two of HBase's interfaces demand them. A common parent would add a class and remove no logic, so they stay, as do the overloads of `TableWithOlderChecks`.
- `Selection`, `StagedLoad` and `CatalogSettings` repeat only the arguments of their constructors, a few times each.

Counting each name's uses found two dead things: `Snapshot.unstoredParts`, and a switch for keeping the whole procedure log that nothing set. HBase's `Admin` has many methods that seem unused, since a proxy finds them by name.

## Three mechanisms that a review doubted

All three are deleted, and none was timed afresh for that. [The hot blocks](file-outlines.md#the-hot-blocks-are-gone) had gained about 1 ms in simulation, [`PreparedEdits`](opening-before-the-command.md) nothing clear, and [read leases](running-at-one-version.md#read-leases) served no read.
