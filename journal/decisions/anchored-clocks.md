# One function decides the running time

## The problem

[The cluster's time](cluster-time.md) is a running time, which monotonic clocks carry on, plus a shift that wall clocks decide. Each server held a copy of the running time, and four rounds of patches had settled who may copy, confirm or outvote whom.
Servers and coordinators each had their own version of those rules, in 1,860 lines (`ClusterClock`, `Holders`, `Gaps`, `ServerClock` and `Witnesses`). Each fix left a neighbouring case, and twelve rows of the known issues came from there.

Three things were wrong underneath:
- **A time was sent in messages.** A late message was a wrong time, so each use needed a limit on delay, and a slow link stopped tables (C72, C83).
- **One machine's lead of over 2 s was believed.** That made up for suspensions, and let a fast clock expire everything (C45, C48, C62).
- **Only servers' clocks counted**, though file nodes and standbys run on other machines (C44, S13).

## The design

An *anchor* says that the running time is one process's monotonic clock plus an offset. It is as true when it arrives late. Each server and the active coordinator carry their own anchor, and show it with their clocks.
File nodes and standbys only show their clocks. The coordinator anchors four file nodes and its standbys, and passes those anchors on with each answer to a heartbeat. A server gets its first anchor in the same way.

A *reading* is what one process showed, some time between question and answer. So every time and every offset is a pair of bounds (`Bounds`). A slow answer gives wide bounds, and is never wrong.

`TimeRule.decide` has no state, and gives the time by the first of these that applies:

| rule | why it is right if one machine's clock fails |
|---|---|
| 1. The latest time on which two machines agree, to 0.1 s | One of the two is sound. The latest also outvotes any number that were suspended together |
| 2. An exception to the first: one process leads by just as long as it called and no other machine answered. It had kept pace with them before, and missed nothing. Against two machines that agree, the time is undecided [until another's wall clock shows its time](../runs/independent-test-of-time.md) | The others stood still. A leap is missed, and a fast clock does not keep pace |
| 3. The wall clock of an unanchored process on another machine agrees with the latest clock. Or one of storage agrees with the asker's, less what that missed | It would have to be wrong by just as much |
| 4. All were heard, and none saw over 1 s more pass: the latest time that two machines have reached | No later one can turn up. A machine gives up only its own gaps |

A process has *missed* any gap of over 0.5 s between two looks at its clock. In a cluster of one machine, each process counts as a machine.

If no rule applies, a server refuses tables with a limit on age, and after a gap of over 2 s also writes to other tables. After 3 s the coordinator makes a *cold start*, or after 15 s while a silent server has not been evicted.
That voids every anchor. The time goes on from as much as any process saw pass, but no more than every clock shows, and no less than the record and the marks. What was hidden stays hidden, because shards log their horizons.

The rule is put to work four times a second. A server usually needs no call for it, since the answer to its heartbeat has the coordinator's clock. The coordinator asks six servers, four file nodes and its standbys, however large the cluster is, and any server whose heartbeat showed another time.

| file | its one job |
|---|---|
| `TimeRule` | The four rules |
| `LocalClock`, `AnchorTable` | A process's own anchor with its gaps and silences; the anchors that it holds for others |
| `AnchoredClock`, `ClockPoll` | From readings to a decision, and from that to anchors; waiting for enough answers |
| `ServerClock`, `Witnesses`, `WitnessCalls` | The time as shards use it; when a server asks; whom |
| `ClusterClock`, `ColdStart`, `WallClockVote`, `Electorate` | What the coordinator records; where a cold start goes on; when the time steps; what a majority is |

### The clocks of requests

A machine cannot tell that it was suspended. So a request to a table with a limit on age needs another machine's clock, read after the request was made. That was a round trip to two witnesses, before anything else. Now (`TimeChecks`):

- **A read** goes ahead if the time was confirmed within the last heartbeat. The file nodes show their clocks as they confirm it. It is answered if one on another machine agrees and none is ahead. Otherwise it waits for witnesses, and is sent again if the server's clock was behind. On HDFS, or with a lease, the witnesses are asked beside the read.
- **A write** carries its client's wall clock and its kernel's boot id. It is stamped at once if the client is on another machine, and its clock has gained at most 0.1 s on the server's since witnesses last confirmed a write of that client. A client can make the server ask, but never moves the time.

Expiry runs at most 0.1 s past the confirmed time, and so is up to 0.2 s late on an idle server. A leap too small to be missed can hide a cell that 0.1 s early, and its horizon makes that final. In `ClocksOfRequestsTest`, none of 600 requests waits for a witness.
Answers to appends carry no clock: on a stream they would need to say which message they follow, and only a read that logs a horizon is confirmed by one. That read sends the usual confirmation beside it.

**Since then** a write [asks the file nodes first](../bugs/woken-machine-stamps-in-the-past.md#a-client-that-is-stopped-with-its-server), because one case was weaker than before. If a client's and a server's virtual machines are suspended together, the client vouches for a stale stamp until the server's next heartbeat, and that cell expires early. Two machines' clocks have then failed, so no promise is broken, but two witnesses on another host would have noticed.

### The vote

A step needs most wall clocks to have kept to a time for a minute. Each process now says for how long its own wall clock has not jumped, so a takeover does not begin that minute again (C63).
The plan was to record the minute's start. But nobody watches the clocks during a takeover, so two short jumps would have passed for a long one (`twoShortJumpsOfAllClocksDoNotPassForALongOneAcrossATakeover`).

After a cold start the time steps forwards to what most machines' clocks have *reached*, though they do not all agree: two right clocks of five will do if a third is ahead (part of C5).
Two machines must show that time. Otherwise three clocks that are each wrong in their own way would put timestamps ahead, which does not heal.

## Where this differs from its model

The design was first tried in a model, in which answers were instant and every process asked every other.

| the model | the code | why |
|---|---|---|
| The coordinator logs an anchor for every process | Each carries its own, and nothing new is stored | It would have to poll every server four times a second, and log each slew. The cost is that a restart of every server and coordinator is still a cold start, though file nodes ran on |
| A reading is anchored by the decision that it was part of | By the next one | A machine can be suspended between two answers to one question. Votes wait in the same way |
| Every cold start follows the wall clocks at once | Only one that may have lost time | The loss of one machine of two, during a short jump of all clocks, would have put timestamps ahead |
| Rule 2 is closed for a minute to a clock that was found fast | It is open only to one that has kept pace for 0.5 s, and whose call is overdue | See the first wrong guess below |

## Old against new

`MixedFaultsRun` gives two builds the same faults for a seed: 130 s of overlapping crashes, pauses, cuts, slow links, slow logs, stuck fences and power cuts, on two to five machines. Cells live for 15 s. It excuses nothing, so a power cut counts as lateness.
These are seeds 1 to 25, with the old code first in each pair. The old code had no horizons, and its storage showed only a wall clock where the new has three file nodes. The first four rows were measured before the last three fixes below.

| clocks | storage | runs with a cell back | over 2 s early | a stamp over 5 s ahead | behind | a cell over 5 s late | mean of the worst lateness, s | cold starts | writes and reads answered |
|---|---|---|---|---|---|---|---|---|---|
| A minority of wall clocks is wrong | like HDFS | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 11, 11 | 12.8, 12.1 | 72, 40 | +1.6% |
| | file nodes | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 11, 10 | 11.7, 11.0 | 73, 36 | +2.5% |
| One machine stops or leaps | like HDFS | 0, 0 | 0, 0 | 0, 0 | 0, **1** | 13, 13 | 16.2, 15.7 | 84, 59 | +1.4% |
| | file nodes | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 13, 11 | 14.3, 10.6 | 86, 44 | +4.3% |
| It also runs at up to 60 times its rate | like HDFS | 2, 0 | 12, 3 | 11, 4 | 0, 0 | 11, **13** | 6.9, **14.3** | 90, 66 | +0.9% |
| | file nodes | 2, 0 | 13, 1 | 12, 1 | 0, 0 | 12, 11 | 6.2, **10.6** | 96, 44 | +4.5% |

Every run with an early cell or a stamp ahead had them with the old code too. Where the new is worse:
- One stamp was 10.2 s behind, where the old was 4.6 s. A coordinator that was cut off made a cold start with no majority of clocks (C5).
- With fast clocks expiry is later. The old code's early cells offset its outages, and the new makes a cold start where the old believed the clock.

The one early run with file nodes (seed 7, by 5.4 s) is C48. A new coordinator had no anchors for the file nodes, and its cold start went on from the only server that had not restarted, whose clock had run fast. Logging those anchors would cure it. That was not built.

The code did not shrink: with the vote and the checks of requests it has about 3,100 lines, where it had 2,500. No file has over 360, and the decision has 127.


## Wrong guesses

- **Any silence counted as time alone.** A clock that has just begun to run at ten times its rate sees its next timer late, and so a silence as long as its lead. It was believed once, and timestamps were a second ahead (`norDoesOneWhoseTimersRunAsFast`).
- **The coordinator anchored only clocks that answered its questions.** A server that leapt while only its own calls got through was never served again. A heartbeat now says after which answer it was made, which is a reading with wide bounds.
- **Earlier pages argued that no rule can meet both a fast clock and two suspended machines**, as the readings are the same. They are, but the suspended machines also fail to answer for just that long. That is rule 2.
- **A coordinator that hears nobody may make a cold start.** At sixty times its rate, behind a slow link, every answer came after its timeout. It voided the file nodes' anchors and went on alone, and cells were 14 s early. Storage that takes its log is there, so it now waits until it hears another machine.
- **A new server can wait a heartbeat for its anchor.** `MonthsSimulationTest` has heartbeats 7.5 minutes apart, and its first table timed out. A server now beats sooner until it is anchored.
- **A poll ends with the last of its calls.** One call that never ended held a write for good. A poll has its own deadline.

## What is left

Each case has two runs in which every process sees the same, and in which different answers are right.

1. **Wall clocks that are mostly wrong or away** (C1, C4, C5, C6) have [their own page](../bugs/timestamps-without-right-clocks.md).
2. **Only one machine's monotonic clock is left** (C44). In one run it is suspended for 45 s, and every other process restarts or stays silent. In the other it is not, they restart at once, and all wall clocks jump by 45 s for a while.
   A restarted process has no older clock to compare. To follow the wall clocks at once breaks the promise about short jumps in the second run, and to refuse for a minute breaks that of 60 s. So timestamps are behind for that minute.
   It takes HDFS, or the restart or suspension of every file node that is anchored. If only the *processes* restarted, their kernels' clocks could tell the runs apart, and we do not read those. So it stays a known issue.
3. **No other machine's clock answers, and no coordinator** (S13). The server cannot tell the death of the others from its own suspension, and refuses. HDFS could be made to show a clock, through the times of its files. So this too stays a known issue, there only.
4. **One machine gains under about 0.6 s on all others** (C91, C45, C48). Either it leapt, or they all stood still. Only an unanswered call tells, and there is none within so short a time. We take the earlier time, since late loses nothing.
   The converse: a sound clock turns fast just as all its calls go unanswered, for under half a second of true time. With only two machines it is believed, and [such leads add up](../runs/independent-test-of-time.md). At sixty times its rate that is up to 30 s.
   Asking more often would narrow both, and no pace ends them. With two machines and no other clock this is a trade: the old code took the later time, which was right after such suspensions, and expired cells early after such leaps.

## Rejected: the coordinator alone decides what has expired

The coordinator would log a horizon every 0.75 s, and servers would read no clock for expiry. We estimated 700 lines. It never refuses, and a cell that a server stamped lives for its whole limit through any suspensions. In its model it passed its own judge in 2,000 fresh runs.

But expiry stops with the coordinator, so the promises would have had to be weakened. The unchanged check found cells over 5 s late in so many seeds of 50:

| fault | seeds |
|---|---|
| A takeover | 10 |
| No coordinator for 12 s | 50 |
| A fence that takes 20 s | 41 |
| A storm of faults | 43 |

A suspension with no coordinator gave wrong timestamps in 30. Expiry was up to 3.2 s late with no fault at all, and each of four cases copied from `RunningTimeTest` failed in 100 seeds of 100. One server that cannot be fenced stopped new cells from ageing in every table.
A variant in which servers run on by their own clocks let a cell live for 11% of its limit. In the model of anchors, taking the least clock failed 19 of 64 copied cases, and taking the greatest failed 22.

## The rules in brief

After a start of the whole cluster, the time steps as soon as a majority agrees. Until then cells age by the last recorded time. A server meanwhile takes timestamps from its own wall clock if a writer's clock and most of the machines that answer agree with it, and otherwise from the recorded time.
After a suspension it also steps at once, if the wall clocks show [a time that some monotonic clock has reached](carried-time.md).

Servers, coordinators and a few file nodes each have an *anchor*, which says that the running time is their monotonic clock plus some offset.
Four times a second, every server and the active coordinator compare such clocks by one rule, `TimeRule`. Nearly always it gives the latest time on which two machines agree.

If it gives no time for some seconds, the coordinator voids all anchors, and the time goes on from what is known to have passed. The code calls that a *cold start*.
The coordinator records the running time every second, and servers record it in shared storage while there is no coordinator. With no catalog either, they put it in their logs, where a cold start looks for it. No request waits for any of this.

The last machine that is left of several has only clients to compare its clock with. Whatever time they do not bear out is taken off every age, by a step.
