# A stored cluster that every build must open

**The problem.** `eca08f7b` refuses what `0c425d1a` stored, and no test noticed, since every test reads only what its own build wrote. `StoredFormatsTest` says when an encoder changes, but not whether the old bytes can still be read.

**The fixture** is the disks of a cluster that `eca08f7b` left in a crash, 395 KB zipped, with a listing of its 258 cells. `scripts/write-fixture` makes one with any build, and `StoredClusterTest` opens them all, in about 35 s each.

| it holds | how we know |
|---|---|
| sorted files, some shared after a split and a merge | The writer finds their values' random bytes under `sorted/` |
| runs | It finds theirs under `ahead/`, and none under `sorted/` |
| edits that are only in a log | It finds theirs in neither |
| a split under way | A paused server holds it at "flush the parent", and it is listed as live just before the crash |
| a dead server | Its recovery was at "wait for its shards to reopen", after the fence |
| a step of the time | The coordinator logged one of 259,220 s. Cells with a limit of an hour are three days apart, and all show |
| raised limits on versions and on age, and expired cells | Every value says whether it must show, and the writer checks the old build's own answer against that |

It has no time marks, which servers write only while no coordinator records the time, and nothing of HDFS. Version 5's fixture has a mark, but nothing under `flushes/`.

**Addresses.** The catalog's Raft log names its members by address, so a local cluster's folder works only on its own ports.

- Rewriting the addresses would test bytes that no release wrote.
- Nodes inside the test's JVM, behind a network that maps addresses, would need internal classes, whose names differ between the builds.
- Chosen: real processes, started by the documented commands. Members go by host names, which `jdk.net.hosts.file` maps to random addresses in 127.0.0.0/8 for each run.

**Dates.** The nodes run under libfaketime, 1,003 and then 1,000 days in the past. Age counts only while the cluster runs, so the limit of an hour holds at any later date.

**Wrong guesses.** A cell with a limit of 2 s did not expire within 60 s. For three minutes after a step, every limit goes by the time from before it. So the writer waits those out, and the fixture has one limit on each side of the step.
A trial without that wait never found nine tenths of its values in runs. We did not look for the cause; the writer fails in that case, and writes nothing.
