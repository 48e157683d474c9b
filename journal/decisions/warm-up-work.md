# Chaos on two cores, fourth attempt: a restart is the warm-up of its JVMs

## The problem

The independent check's scenario `starved` puts 19 nodes on two cores, and cuts their power under load ([T1](../bugs/chaos-on-two-cores-has-no-slack.md)). Outages may last 60 s.
At `ddef2de0`, seed 415526007 still had probes unanswered after 73 s, in both runs that we let get so far. One of them had a profiler.
All figures are from a virtual machine whose other cores were busy, and whose host took up to a fifth of their time. So options ran side by side, each on two cores of its own.

## Where the time went

We started the same 19 nodes on the disks of a killed cluster, with no load, and stopped when all five servers' logs had been recovered.

| | all listen | the catalog leads | a coordinator is active | the time's cold start | all shards are open | processor time | calls |
|---|---|---|---|---|---|---|---|
| two cores | 16.3 s | 19.3 | 27.4 | 33.1 | 37.0 | 72.7 s | 5,075 |
| five cores | 6.5 s | 7.6 | 10.9 | 14.3 | 15.4 | 66.6 s | 3,583 |

We had expected elections, retries and timeouts that feed themselves. **But starvation adds only 6 s to the work.** The rest is what each JVM does once, and both cores are busy throughout, so no other order of it would help.
Nodes did not rehearse, since they found no idle core, and no heap is touched in this scenario.

| of the 73 s | |
|---|---|
| the quick compiler | 23 s |
| main threads | 16 s, of which about 6 for loading and linking the cache's 17,500 classes, and 4 for picocli |
| network threads | 14 s |
| all other threads, and the collector | 20 s |

**The limit.** With warm code the 5,000 calls would take about a second, and the cold start waits 3 s by design. A JVM with this cache cannot reach `main` in under 0.4 s, which is 4 s for 19 on two cores.
So the hardware would allow about 8 s. This JDK's cache holds no machine code, which is most of the difference.

## What each change gave

These are seconds of processor time for that restart. Each row is one run of its columns, side by side.

| before | picocli in the cache | only methods 20 times as hot | both | both, at 100 times | both, at 500 times | 20 times, and classes loaded on demand |
|---|---|---|---|---|---|---|
| 73.4 | 68.2 | 65.5 | | | | |
| 76.4 | | | 67.4 | **61.4** | | |
| | | | 66.2 | **61.0** | | 88.9 |
| | | | | **60.6** | 64.7 | |
| | | | | **56.3** | 61.8 | |

Together the two changes take a fifth off, and all shards are open after 32 s where it was 40.

**The cache marks only hot methods.** A node compiles, at their first call, all methods that the training run had compiled. But that run is a whole cluster and its clients in one JVM, so it compiled thousands that one node calls a few times.
Earlier attempts tried the two ends, all of the training's marks or none, and found them equal. The best lies between. With the training's thresholds a hundred times as high, the compilers take 16 s and not 24, and no other thread takes longer.
Nodes keep the usual thresholds. The training took 45 s on four cores, against 47 s on seven before.
The cost: a method that is only warm in training is interpreted for its first 200 calls. We measured this only with the quick compiler, and not in the loss of a rack.

**Picocli is in the cache.** Its classes are made for Java 5, and the cache takes none without stack maps. The build now adds those with the JDK's own library (`scripts/AddStackMaps.java`), and leaves a notice in the jar.
[We had judged](cold-start.md#what-did-not-help) this not worth an altered library. But it is 7% of a restart, and a fifth of a short command: `run file-node --check` takes 0.79 s of processor time, and took 1.0.
The cost: tests under Maven use the jar as published, and only the drills and the release use the altered one. `StartUpCacheTest` verifies each of its classes.

## Tried and dropped

| | processor time, against a run beside it |
|---|---|
| Less inlining in the quick compiler | 70.3 s against 72.2. The compiler saves 5 s, and the other threads lose most of that |
| That, and none of the training's marks | 74.0 against 74.2 |
| Huge pages | 73.1 against 72.2 |
| Threads that wait for their compilations (`-Xbatch`) | 122.8 against 74.2 |
| Classes loaded on demand (`-XX:-AOTClassLinking`), which would also let the cache hold picocli | 88.9 against 66.2 |

We also had all file nodes tell their keepers of lengths at the same moments, by their wall clocks, so that one write would serve several. Starved threads wake too unevenly for that.
A keeper saved 0.83 times for each call and not 0.99, which was about 0.6% of all processor time under load. That is too little for a new use of the wall clock.

## Under load

These are all the whole runs of `starved` with both changes, on fresh seeds. Two ran at a time, each on three cores of its own, of which the nodes had two.
The stages are those of each run's slowest power cut, in seconds from the start of the last nodes.

| build | seed | all listen | a coordinator is active | all shards are open | every probe is answered | longest outage | single requests over 60 s |
|---|---|---|---|---|---|---|---|
| `13860832` | 233338313 | 10 | 20 | 37 | 48 | 46.3 | **one**, a long scan |
| | 558174064 | 12 | 23 | 46 | 63 | 58.6 | **one** |
| `d5b2d2ea` | 932461760 | 11 | 21 | 37 | 46 | 43.4 | none |
| | 966225238 | 11 | 19 | 36 | 49 | 45.8 | none |
| | 557456038 | 11 | 21 | 42 | 58 | 52.5 | **three** long scans |
| | 830086807 | 9 | 21 | 37 | 56 | 53.7 | none |
| | 232299936 | 11 | 20 | 42 | 56 | 54.2 | none |
| | 587753235 | 10 | 21 | 41 | 63 | 55.4 | **two** writes, of 65 and 66 s |

`d5b2d2ea` also has other changes to overload, heirs and the cost of requests. No row was out of reach for 60 s, and no answer was wrong. **But four of the eight runs still broke the promise,** by single requests.
The scans asked for 700 to 4,000 rows. We think that each of their pages waits behind the backlog again, but did not trace one.

## What stands in the way

The aim of 30 s is missed, and these are the measurements that show why.

- **Warm-up is still 60 s of processor time,** which two cores cannot do in under 30 s. A cache for each role would spare a file node most of the 0.3 s in which it loads every role's classes. Only a cache with machine code would spare the compilers and the interpreter.
- **Opening takes 7 to 22 s under load,** from the time's cold start, against 3 to 6 s without. Shards that are open work off their backlog meanwhile.
- **Two cores hardly carry the load even when warm,** so the backlog goes slowly. While it did, in one profile at `ddef2de0`, compilers took 17%, gRPC's own code 12%, the keepers of lengths 8% without their calls, and the requests themselves about a tenth.
- Servers' heartbeats, the coordinator's calls to them and the catalog's list of nodes are each a gRPC call of its own. To put them on shared streams needs a new cluster version, since an older peer would refuse the stream.
- A keeper writes and syncs two files for each save. To write them in turn would halve that, but a new process would have to know which is the newer, and the files do not say.
