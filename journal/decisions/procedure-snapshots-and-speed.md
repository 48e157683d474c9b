# Procedures: snapshots, and speed

## Snapshots are made as a restart would make them

The state reaches a million shards, and a snapshot may delay nothing by more than 100 ms. Only the last was built.

| option | trouble |
|---|---|
| Copy the state on the core's thread | The pause grows with the state |
| Persistent collections, so that a view is free | Every application must use them, and every change and replay pays |
| A second ledger that always follows the log | Twice the memory, all the time |
| **Load the last snapshot, replay the log on it, write, and let it go** | A core and a second copy of the state while it runs; work for the collector |

What decided it was safety. The log is cut only at the snapshot that was just loaded, so a bug that writes unreadable
snapshots fills the disk with log instead of losing the history. Nothing that is not in the log can leak into one.

## Measurements

`./refloat bench procedures`: the real file service on one 32-core machine, a state of 240,000 records of 256 bytes,
4,000 clients, snapshots on. A step counts when its procedure's end has been acknowledged. **The machine was shared
with other builds in every run**, so these are no more than a first look. Rates are thousands of steps a second.

| run | load average | none blocked | 10,000 blocked | restart from a snapshot | replay |
|---|---|---|---|---|---|
| first | 25 | 86, 130, 117 | 131, 131, 110 | 2.1 s | 10 million in 15.9 s |
| profiled, `--seconds 2` | 104 | 21, 34, 62 | 61, 34, 60 | 2.5 s | 4 million in 6.3 s |
| 2 GB heap touched ahead, huge pages | 73-110 | 66, 112, 145 | 103, 105, 127 | 2.3 s | 4 million in 4.5 s |
| after the change below | 35 | 57, 97, 116 | 67, 101, 97 | 1.2 s | 1 million in 1.4 s |

Blocked procedures cost nothing that shows through the noise. The targets of 100,000 steps a second and 15 s were
near, and not safely met. The profile is flat, and is mostly look-ups in hash tables; over a third of replay is the
benchmark's own table.

Two seconds from a snapshot, in a warm JVM, left too little of the 3 s for a restart. Snapshots are now read sixteen
blocks of 256 KB ahead, rather than 1 MB at a time, and are due every 100,000 records rather than 250,000.

The longest query took 75 to 312 ms in these runs, but behind 4,000 clients on a saturated core, and young collections
alone took up to 324 ms. So the benchmark now ends with a light load, to measure what snapshots delay.

On a quiet machine (one run, in [benchmarks](../runs/earlier-benchmarks.md)) the rates were 271, 292 and 328 with none blocked,
and 256, 294 and 292 with 10,000. The longest query took 59 ms, and 41 ms under the light load. A restart from a
snapshot took 0.23 s, and replaying 10 million records 4.3 s. The misses above were mostly the busy machine.
