# Starting quickly, and building only when needed

`./refloat` must build what is stale, start in well under a second, and never break a node that is
running. Drills start dozens of JVMs and restart them all the time, so the cost of a start is paid often.

## Knowing what is stale

| option | why, or why not |
|---|---|
| Ask Maven each time | 8 s with nothing to do |
| Compare modification times with a stamp (not built) | Misses a tree that was copied with its old times |
| **Checksum the sources** | 20 ms when the tree was small, and the checksum can name the build |

Each build is a folder of jars, `target/builds/<checksum>`, that never changes once it is ready. A running
node keeps its own, and a build is removed only when no process names it. Builders queue on `flock`; where
there is none (macOS), two first builds at once can collide.

## The start-up cache

Each build runs `AotTrainingRun` once, to record a JVM cache (`-XX:AOTCache`). The first rehearsal ran only
`--help` and `status`. That left out Ratis and everything else that a node loads, so it now runs every role
inside one JVM.

`refloat cluster up --racks 15 --file-nodes 55 --servers 0 --coordinators 0` is 60 nodes. One run each, on
32 cores that other builds were using (the load average reached 100), so only the ratios mean much:

| | until it serves | CPU a node | memory a node (PSS) |
|---|---|---|---|
| no cache | 28.6 s | 8.7 s | 103 MiB |
| **cache** | 13.5 s | 4.9 s | 120 MiB |
| cache, and only the quick compiler | 10.2 s | 3.1 s | 107 MiB |

The quick compiler alone would cap every benchmark, so only the small storage drill uses it.

## Wrong guess: with the cache, a command starts at once

`refloat --help` took 0.5 s with 7 commands, and 1.5 s with all of them on a busier machine. The class-loading
log showed why. Picocli's classes are not taken from the cache, and it describes every command by reflection
before it parses any, which was 0.4 s. And the JVM set up a heap and threads for 125 GB and 32 cores: with a
small initial heap and four processors the same command took 0.77 s. So only the command that is named is
described, and the heap starts small.

The first way of making the heap start small, `-XX:InitialRAMPercentage=0`, made things worse. With any such percentage
given, the JVM no longer keeps its default limit under that of compressed pointers, so on this machine the cache did
not fit, and was dropped without a word. `-Xms32m` has no such effect. To see whether the cache is in use, run a command
with `REFLOAT_JAVA_OPTS=-XX:AOTMode=on`, which fails if it is not.
