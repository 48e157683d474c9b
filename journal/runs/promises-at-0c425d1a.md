# What Refloat promises, at 0c425d1a

This list is frozen. Do not reword, narrow or renumber it: repeat [the check](../README.md) against it.

Sources: **B** the brief, **R** README.md, **Pr** docs/promises.md, **D** design.md, **O** operations.md, **Dp** deploying.md, **Bt** bigtable.md,
**H** the command line's help, **C** the client's API. In the last column, **record** means `./check` in this folder. A name means the project's own drill or test, which the
record does not repeat. Where a document narrows the brief, **the brief stands**, and a run that meets the narrower limit has broken the promise.

The faults (B: "any crashes"; Pr): any number of crashes, pauses, partitions (partial and one-way too) and power cuts of any nodes; lost and late messages;
slow or full disks; wall clocks that jump; and among one file's copies, one disk between repairs that is lost, old or corrupt.

## The brief

| | promise | checked by |
|---|---|---|
| 1 | An acknowledged write survives any crashes (B). *Narrowed by Pr: wrong clocks at a start of everything may expire it early.* | record |
| 2 | It is applied exactly once, through retries, replay, moves, splits and merges (B). *Narrowed by Bt: through a gateway, a retry is a new write.* | record |
| 3 | A shard has at most one server that accepts writes. A fenced server's writes are never acknowledged, also after a pause of 90 s (B) | record; `drill zombie` |
| 4 | A read of a key returns the latest acknowledged write (B), also from a server that has just woken (D). Nothing is seen that is not durable, or that nobody wrote | record |
| 5 | No shard stays offline more than 60 s after a failure is detected, and none needs a human (B, R). *Narrowed by Pr and R: not on a starved or overloaded machine, not for a table with a limit on age while most clocks disagree, not for a quarantined shard, not if most heirs creep, and on HDFS only with certain settings.* | record, but for those cases; `drill chaos` on two cores |
| 6 | While a shard moves, a request may be refused with a retry hint (B). A valid request is never called invalid, not found or internal (Pr) | record |
| 7 | Every submitted operation ends, fully completed or fully rolled back (B). *Narrowed by O: one that is "stuck" waits until somebody cures the reason.* | record; `CrashAtEveryRecordTest` |
| 8 | Conflicting operations take effect one after another, never interleaved (B) | record |
| 9 | Every change of state is persisted before it takes effect, and a restarted coordinator continues where it stopped (B): it forgets no operation, and changes no outcome | record; `TakeoverTest` |
| 10 | A rack of 40 servers, with 16,000 shards and 80 GB of unsplit log, is recovered with every write, by splitting in parallel across the survivors, even if the coordinator crashes halfway (B). *R: not measured since the work on overload.* | `drill rack-loss --shape full` |
| 11 | A restarted coordinator replays millions of entries within 30 s (B) | `drill coordinator-restart` |
| 12 | With 10,000 procedures queued, one that is stuck with a table's lock starves no others (B) | `drill stuck-lock` |
| 13 | It serves 600 servers, 240,000 shards, 90 TB, 2 million writes a second and thousands of operations a day (B). *Narrowed by R: never run with terabytes at rest.* | `drill fleet`, `drill rack-loss`; 90 TB not at all |

## Data

| | promise | checked by |
|---|---|---|
| 14 | A failed write says whether it certainly did not happen, and then it never does, or is unknown, and then it happens at most once (R, C) | record |
| 15 | A change to one row is atomic across families. A row of any width up to 256 MB is read as of one instant, with the right bytes (D, Pr) | record, to 14 MB; `WideRowInstantTest` |
| 16 | A condition and its change are atomic. A change whose condition is not met does nothing (Pr, C) | record |
| 17 | A delete removes what exists, and hides no later put, whatever the clocks say (D) | record |
| 18 | A scan gives its rows in order, with no gap or repeat, across moves and failures (Pr) | record |
| 19 | A version is there until it is deleted, replaced, or hidden by its family's limit on versions or age (Pr) | record |
| 20 | What was deleted, replaced or once hidden by a limit never comes back, also when the limit is raised (D, Pr) | record |
| 21 | A timestamp that a server picks is within 5 s of the true time, and never goes back in its row (D, Pr) | record |
| 22 | A minority of wrong clocks, or a short jump of all, expires nothing, whoever is heard first (R, Pr). *Pr admits that this fails at a cold start on one machine.* | record |
| 23 | A read gives only the columns and versions that were selected, in order (Pr, C) | record, but for ranges of time; the model in `drill chaos` |
| 24 | A value may have 10 MB, on a server with a heap of 256 MB. What could never fit is refused with a clear error (R, Dp) | record; `drill hostile` |
| 25 | A batch's changes to one row take effect in the order given (C) | record |
| 26 | `import` exits 0 only if every cell was acknowledged, and a bad line changes nothing. Exit codes and `--json` tell the truth (H) | the tests of `cli` |

## Operations

| | promise | checked by |
|---|---|---|
| 27 | One token is one operation, however often it is sent (R, H) | record |
| 28 | An accepted cancel rolls back. A refused or rolled-back operation leaves no trace (Pr, H) | record |
| 29 | A dropped table or family is gone, and one made under its name starts empty (Pr) | record |
| 30 | Shards cover each table with no gap or overlap, no state needs a repair tool, and `refloat check` finds nothing in a sound cluster, at any time (D, O, H) | record |
| 31 | Recovery never waits for an operator's procedure. A held table goes on serving (D, H) | record; `drill stuck-lock` |
| 32 | A completed drain leaves its server without shards, and it gets none until it is restarted or undrained, while there is another (O, H) | record; `DrainTest` |
| 33 | Restarting every node in turn, as the manual says, fails no request (O) | `drill rolling-restart` |
| 34 | The cluster balances, splits and merges by itself, with ordinary operations. It does none during a recovery or when switched off, and a rack that returns gets its share (O, Pr) | `BalancerTest`, `drill lifetime`. They run eagerly under the record |
| 35 | `table flush` puts every acknowledged edit into files, and `table compact` frees dead cells, while the table serves (Dp, H) | the coordinator's tests. They run under the record |
| 36 | Reads and writes go on while there is no coordinator (O, D) | record; `LifeCycleTest` |

## Nodes and disks

| | promise | checked by |
|---|---|---|
| 37 | No fault and no valid load ends a process: not a replay, a large read, a flood or a full disk (D, Pr) | record; `drill hostile`, `drill overload` |
| 38 | After any faults every node comes back, and every file regains three copies, with no human (D, Pr) | record |
| 39 | One empty, old or corrupt disk between repairs loses nothing, be it a file node's or a catalog member's (D, Pr) | record; `drill storage` |
| 40 | On full disks writes are refused as `STORAGE_FULL`, while reads, recoveries, restarts and drops go on. Writes resume by themselves (Dp, Pr) | record |
| 41 | A file node that is "safe to switch off" holds nothing that is needed. Retiring outlasts restarts, and can be cancelled (O, H) | record; `RetirementTest` |
| 42 | A partial or one-way partition may last, and shards still serve (Pr) | record; `drill failover` |
| 43 | With three racks or more, no write is acknowledged until it is on disks in two of them (R) | `LastRackTest` |
| 44 | Past the fault model, it stops with a clear error and never answers from part of a shard's history. Lost data is named, and only an operator gives it up (D, O) | `LostLogTest`, `LostSegmentsTest`, `AbandonLostTest` |
| 45 | A process or a disk of another cluster is refused, and harms nothing (D, Dp) | `StrangersTest`, `FolderIdentityTest` |
| 46 | No file that is needed is deleted, and none that is not is kept for ever (D) | the first half by 1 and 30; `drill simulation` |
| 47 | A shard that kills its servers is kept apart, and takes no other shards with it (D, Pr) | `QuarantineTest` |
| 48 | Under three times its capacity a cluster does 80% of it, refuses the rest early and evicts nobody. Overload ends with its cause (Pr). *R admits two missed targets.* | `drill overload` |
| 49 | No single fault makes a request wait over 10 s, or gets a healthy server evicted (R, Pr) | `drill failover` |

## Gateway, HDFS, security and release

| | promise | checked by |
|---|---|---|
| 50 | Through a gateway, an attempt that is answered OK is durable, applied once and seen by every later read. A failed one is applied whole and at most once, or never, as its code says. A gateway may be restarted at any time (Bt) | record |
| 51 | Bigtable's clients work unchanged. Filters are right, predicates and appends are atomic across gateways, and what is not supported is refused by name and changes nothing (Bt) | the tests of `gateway` |
| 52 | On HDFS the answers are as right, and nothing is acknowledged from fewer than two disks (Dp, Pr) | `HdfsFaultTest`; `drill zombie --storage hdfs`. Under random faults, not at all |
| 53 | With TLS no port answers a caller without a valid certificate. Without it a node listens beyond loopback only with `--insecure` (O) | `SecureClusterTest`, `NodeOptionsTest` |
| 54 | Each role may do only what the manual lists, also through a gateway or the console. A forbidden call has no effect, and an operation names who submitted it (O, Bt) | `SecureClusterTest` |
| 55 | No foreign web page can read the console or cancel through it, and no key or name becomes markup (O, Pr) | `ConsoleInBrowserTest` |
| 56 | No request, valid or not, ends a node or a gateway, or spoils another client's answers. Decoders are bounded in memory and time (Pr) | `drill hostile`, `HostileCallerTest`, `./dev fuzz` |
| 57 | A renewed certificate is taken up within 5 s, with no restart (O) | `MutualTlsTest` |
| 58 | The release runs with only a JDK. Machines start in any order, `machine down` keeps data, and `machine up` starts what is dead. `/ready` is 200 only while a node can work, and a bad configuration stops it (Dp, O) | `scripts/test-release.sh`, `HttpPortTest` |
