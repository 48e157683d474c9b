# The reviewers' own fixes and checks, as a second reviewer judged them

Those who attacked the first fixes made fixes of their own, and changed some checks. Somebody who wrote none of them read both.

## The checks

| check | what it was | what it is now | who was right |
|---|---|---|---|
| `QuarantineTest.aHarmlessShardWhoseHeirsCrashAndStayDownIsBackInTime` | Passed with seven of eight servers crashing, and eleven of fourteen | Both cases were removed, three that pass were added, and five of six is a known bug | **It is weaker, and the old case was not wrong:** it demanded the 60 s that are promised. But it contradicts `ifNothingRestartsServers...` with eight servers, since the coordinator sees the same events in both, and to lose every server is worse than to lose one shard. So the fix stays. Both cases are back, seven of eight as [a known bug](bug-deadly-shard-uses-up-servers.md). That is a part of C8 which is still open |
| `QuarantineTest.ifNothingRestartsServersItSparesTheLast...` | Ten servers | 6, 7, 8 and 10 | The change. Stricter |
| `HdfsRestartTest`, E13's known bug | Demanded every entry after HDFS had cut the copies | Demands a refusal, and a way on | The change, since the bytes are gone. **It demands less:** without the NameNode's setting, acknowledged writes can still be lost, though no longer silently. After the loss is accepted it checks only that the log is not empty |
| `HdfsRestartTest.zerosCountForNothing...` | Every entry, with no operator | A refusal, and every entry once an operator accepts | **Weaker in availability,** and rightly: a refusal is better than a wrong answer. The entries are checked as before |
| `HdfsRestartTest`'s logs | Any number of segments | Written again until there is one segment, with three copies | The change. Only the preparation is repeated, before any harm is done. It has no limit of its own on tries |
| `HdfsFaultTest.addBytes` | Appended to the segment's block | Appends a new block | The change, with the same assertions. No real segment has two blocks, but the harms of `HdfsRestartTest` tear a real one |
| `TimeStepsTest.noStepsExpireACellEarly...` | Each step merged lines | It asks for the merger, as the coordinator does | As strict: the same seed, ages and assertions |
| `ClusterClockTest`, `Machines` | | Follow a signature, and can inject more faults | As strict. Nothing differs by default |
| `LateMountTest`, members that must stop | Waited until none answered | Waits for one exception from each, with its reason, and then demands that none answers | Stricter. We found no race: the exception ends the member's one thread, after Ratis has stopped |
| `IdentityTest`, a node that must stop | Ignored the exception that ends it | Demands exactly one, with its reason | Stricter |
| `ClockWatch` | Excused a cold start when all servers and a coordinator were out | Only if a server was also killed | Stricter, and raises no false alarm, since a server that is only evicted keeps its copy of the time. Still generous: a cold start needs every server to have forgotten |
| `TimeWatch`, `Wiretap` | Any step of the time counted as a cold start | Only a cold start does | Stricter |
| `DeadDiskTest`, `SimulatedDisk`, `CostlyReadTest` | | Have more cases and assertions | Stricter. The old cases are the same |

## What was attacked

All by reading, except the time and the quarantine, which were also run in virtual time. Nothing was run with real processes, and HDFS was not run.

| fix | what was tried | found |
|---|---|---|
| The running time | One odd server when a coordinator wakes; a catching up beside a step; the new count of steps wherever it is stored or compared; a server whose first answer is ignored; mergers of lines that have not been left | A lost put, [now fixed](bug-catching-up-expired-a-put.md). Cells that come back, [still open](bug-woken-coordinator-takes-the-time-back.md) |
| The bound on former limits | Whether it counts the families as altered, and can refuse what does not grow | Nothing |
| Conditions that are read early | A look ahead that ends within a column, negative limits, an alteration meanwhile, waiters that leave out of turn | Nothing |
| Cut rows | Two readers at one instant, and sources that were let go | Nothing |
| Logs that HDFS has closed | A recovery that begins during a fence, an earlier segment, a sound one that cannot be read for now, two fences | Nothing. But a loss that was accepted stays accepted, so a copy that is out of reach for a moment is then not waited for |
| Abandoned operations and writes | An answer after the abandonment, a client that closes, a swept queue | Nothing new. A submission can still be sent once more in the instant in which its caller leaves, which is [K18](bug-abandoned-attempt-lands-after-its-retry.md) |
| The last server, and drains | The removed case; drains during a recovery that does not end | Only what the table above says |
| Mounts, and read-only disks | A mount between the look and the record of the format; a survey of a copy that cannot be opened for writing | Nothing. The first needs a mount within one short sync, and the second fails rather than give a length |

Four later fixes were read once, and quickly: the time in commands, servers that nobody can call, tunnels that are given notice, and the turns of handshakes. Nothing was found, and they removed or altered no line of an existing check.

The second reviewer's own fix, in `Leads`, has been attacked by nobody else.
