# A time that no single machine decides

## The problem

A family of columns can have a maximum age. Until now each server judged age by its own wall clock, both when it read and
when it rewrote files. An independent review set one server's clock two hours ahead for eight seconds, in a family with a
maximum age of one hour. In that time the server sealed its memory table, found every cell in it "expired", and dropped them.
A hundred acknowledged rows were gone for good, and a counter went from 20 back to 10.

A clock that is *behind* destroys data too, which we had not thought of at first. The server stamps new cells two hours in the past,
and they expire the moment that anybody with a right clock looks at them. So it is not enough to make deletion careful. Every use of
the time needs a better source.

## Options

| option | why not |
|---|---|
| Use the coordinator's clock | It is a single machine too, and its mistake would reach every server. |
| Stop a server whose clock differs from its peers', as CockroachDB does | It turns a wrong clock into a recovery, and a rack with a bad time server into a rack loss. There is also a gap before it is noticed. |
| Delete only in full compactions, or long after expiry | A jump of 400 days beats any margin, and reads and timestamps are still wrong. |
| Run the time on monotonic clocks, and let wall clocks steer it by majority | Our first design. Whenever the vote went wrong, [cells were lost](../bugs/wrong-clocks-erased-cells.md), and it went wrong in six ways. |
| **Let the vote decide only timestamps, and measure age by running time** | Chosen. |

## How it works

The cluster's time has two parts. The *running time* is carried on by monotonic clocks, and stands still while the whole cluster is off. The *shift* is added to it, so that the sum is what most wall clocks show.
A change of the shift is a *step*, and the time under one shift is a *line*.

**Age.** A limit on age goes by the lowest line that the cluster has followed within that age, or within three minutes if that is longer (`TimeSteps`). Reads, conditions, increments, rewrites of files and raised limits all use that one function.
Take a cell that a server stamped less than the limit ago. Its timestamp came from one of those lines, and that line has advanced by less than the limit since. So the cell has not expired. No wall clock appears in this argument, but for slewing: the running time follows small differences by a millisecond a second.

The argument needs four things:
- A step is durable before any server is told of it. A server swaps the time and the steps as one value (`ServerClock`).
- A line counts as followed until every live server has reported the step, and every dead server's log is fenced. A server that does not hear of a step goes on stamping by the old line.
- A server that knows of fewer steps than the coordinator opens no shard. If it has missed a cold start, no coordinator takes the running time from it.
- A raised limit records the lowest timestamp that it kept, so no later step changes what it hid. The time does not step back until every server knows that timestamp.

**Running time.** Each server and the active coordinator work it out from [the anchored clocks](anchored-clocks.md) of several machines, so it runs on without a coordinator.
A new coordinator takes the time over from the servers. If none remembers it, that is a *cold start*, and the time goes on from the record.

**Deleting** cannot be undone, so it goes by a second time, which lags by one to two minutes: one on which most machines agreed, and still agreed a minute later. Reads hide expired cells at once; only the bytes stay a little longer.

## Monotonic clocks that stop or leap

This section is the second design. [Anchored clocks](anchored-clocks.md) have replaced its copies of the time, its first two rules and its invariants. The record and the marks stay.

A monotonic clock stands still while its machine is suspended, and a faulty hypervisor or processor can make it leap. Patches for single incidents [failed](../bugs/catching-up-expired-a-put.md). Three rules replaced them.

**1. A process counts only time that it saw pass, so the latest copy is the right one.** It looks at its clock four times a second, and leaves out a gap of over 2 s, which may be a pause or a leap.
Among three machines or more, the limit is 1 s, and late looks in quick succession share it (`Gaps`).
Whatever befalls its clock, its copy is then behind and not ahead. So servers and coordinators simply catch up with any copy that is over 2 s ahead, and nobody is taken far back. That needs no vote, and no wall clock.
A smaller lead counts if two machines show it, or one fast clock would drag the time along. A gap counts after all as far as a witness's clock shows it too, so a pause of every process loses no time.
A coordinator neither gives out nor takes over a time whose gap is still open. If no server can settle it, there is [a cold start](../bugs/paused-coordinator-stamped-in-the-past.md), so that [nobody bears it out later](../bugs/late-wakers-aged-new-cells.md).

**2. A request to a table with a limit on age waits for witnesses** (`Witnesses`). A machine cannot tell that it was suspended, so it asks two servers for their time, by calls sent after the request arrived. Requests that come meanwhile share the next round.
The server catches up with them, and hides nothing by a time that both outvote.
- The coordinator names up to six witnesses for each server, those of other racks first (`WitnessChoice`). None is on its own machine: if no other has a server, it asks the coordinator. The list outlasts the coordinator.
- If neither of the two answers within 100 ms, all are asked, and one is enough. After a second the coordinator will do, which has caught up by then if it was suspended too. Otherwise the request is refused, and the client tries again.
- Where nobody has the time, [another machine's wall clock that agrees](../bugs/restarted-witness-confirmed-nothing.md) will do.
- While no coordinator answers, each server makes a round four times a second, so that an idle one is still a good witness.

**3. A cold start loses little of the time.** The coordinator records the running time every second (`TimeRecord`). A server that has a table with a limit on age, and has gone 2 s past the record, marks the time in shared storage itself, under `time/` (`TimeMarks`).
A cold start goes on from the latest of these, and gives out no time for 3 s. While its marks fail, a server lets expiry stand still 3 s past the last record or mark that it knows of (`ServerClock.expiry`).
A coordinator also reads the marks when a fresh server joins, in case it was suspended while all of them restarted, and [when one falls silent](../bugs/woken-coordinator-did-not-read-the-marks.md).

| weighed and not built | why |
|---|---|
| The median of three clocks for every advance | A server that joins copies one clock, and then counts as a second. Each other use of the time, such as marks and raised limits, would need its own vote |
| File nodes as witnesses, in the call that confirms reads | HDFS cannot do it, and that call comes after the read |
| Marks in each server's log | A cold start would have to read the end of every log, lost ones too |

### What it cost

- Each request to a table with a limit on age waits for one or two round trips to two other servers. With all nodes and the client on four cores of a very busy machine, in two runs each,
  one thread made about 420 gets a second of such a table and 620 of another. 64 threads made 9,000 to 10,000, against 10,000 to 17,000.
- A server that reaches no witness, no coordinator and no wall clock that agrees [refuses tables with a limit on age](../bugs/last-server-refuses-tables-with-an-age.md). If it reaches only the coordinator, each request to them takes a second or two. The servers of a cluster that has them all on one machine wait 100 ms for each while no coordinator runs.
- While neither a coordinator nor the catalog can record the time, expiry stands still, and 4 s later [those tables are refused](../bugs/expired-cells-shown-while-time-is-unrecorded.md) until one of them is back.
- Other tables wait for one round after their server was paused for over 2 s, and writes to them after [its wall clock has jumped](../bugs/woken-server-stamped-plain-tables-in-the-past.md).
- If the only processes that know the time are paused, and no witness bears their gap out, it counts as time off: expiry is late by that much.
- The protocol has a new call, `Witness`, on servers and coordinators, and three more fields. Nothing that is stored has changed.

### Four invariants

Fixes for single cases kept leaving a neighbour open. These are what the three rules above must add up to. A *holder* is a machine with a server that has been told the running time since the last cold start, evicted or not.

**1. Nothing is stamped by a time that somebody may yet catch up past.** A machine that was suspended is behind and cannot tell, so one machine's time is never confirmed or copied on its own word.
- The coordinator's time is *backed* while two machines show it, or while it hears every holder (`Holders`). A heartbeat counts as of the answer that it echoes, not of its arrival. Otherwise it confirms nothing, and gives the time to no process that has none. A new coordinator does not count itself, nor [speak for the server on its own machine](../bugs/coordinator-spoke-for-its-own-sleeping-server.md).
- If that lasts, it makes a cold start through which its time simply runs on, and the other holders lose their say. It waits 3 s for that, or 20 s while a silent server has not been evicted.
- A witness with an open gap confirms nothing. A server gives up its own gap only on the word of two machines, of a backed coordinator that says so twice, or of another machine's wall clock. If no coordinator answers, all of its witnesses will do, however few.
- The time steps forwards only when no holder can add the same amount by catching up. It need not wait the usual minute if a server's monotonic clock shows what most wall clocks do.

**2. What was hidden stays hidden, though a cold start falls behind.** [Horizons](horizons.md) see to that. Before them, a cold start closed the marks by leaving a name in storage, for which servers looked after each mark.

**3. No one machine's clock makes the time run fast.**
- A gap is borne out only by another machine, if the cluster has one.
- The coordinator moves a server's copy by at most one part in 600. A larger difference, up to 2 s, is decided by two witnesses, in either direction. The coordinator goes back when most machines refuse its time.
- While any server seems silent, the coordinator [asks two witnesses itself](../bugs/fast-coordinator-outran-the-heartbeats.md).

**4. Nothing is stamped while a gap is open**, in any table. The exception is a cluster of one machine while no coordinator answers, which goes by its wall clock.

### What the invariants cost

- While a table has a limit on age, a server that starts waits a second for the time. When the last server outside the coordinator's machine is lost, or the last of all, such tables are refused for about 3 s more, and new servers wait as long. That becomes 20 s if silent servers are not evicted.
- A server that was paused for over 2 s refuses writes until the gap is settled. That is one round trip if a witness answers, and otherwise takes a coordinator or a file node's clock.
- The protocol has seven more fields.

### What is assumed

One machine's clock fails at a time. If a server and both witnesses that it asks are suspended together, they confirm each other's old time. One of them is enough if they are under 2 s behind, and expiry is then late by that much. If it and one of them leap together, that looks just like a pause of both, and counts. So does a leap of a cluster that has only one machine.
No rule can do without some such assumption: a cluster in which some clocks stood still for a minute shows the same readings as one in which the others were paused and leapt. For the same reason the only server of a cluster cannot tell that it was suspended while no coordinator answers.
If every server that knew the time dies while the rest are suspended, the rest catch up only with the marks, which may be 3 s short.
A fast clock is outvoted [only if servers are on three machines](../bugs/fast-clock-among-two-machines.md) and it runs [at no more than about ten times its rate (less on a busy machine)](../bugs/very-fast-clock-is-believed.md), and a machine that wakes alone [gives timestamps that are behind](../bugs/woken-machine-stamps-in-the-past.md).

## A majority of whom?

Servers, coordinators and file nodes all show their wall clocks to the active coordinator (`Timekeeping`). Each machine has one vote, however many nodes it runs. A machine is a host *and* a rack, so that the racks of a local cluster outvote each other as real ones do.
Members of the catalog have no vote, since they name no rack, and nor have the nodes of HDFS.

A majority is one of the machines that were recorded, not of those that happen to be heard, or [the first two to start would be a majority of fifty](../runs/independent-hunt-answers.md). That number rises at once. It falls only after a day, and only while those that are left agree with the time. Exactly half is enough [if the other half were drained and are switched off](../bugs/drained-machines-were-missed-in-the-vote.md).

| when | the time steps (`ClusterClock`) |
|---|---|
| At a cold start | forwards, at once, when a majority agrees. After 10 s without one every table serves on the recorded line, `status` says that the time is in doubt, and the step is made as soon as there is one |
| After a suspension | forwards, at once, when a majority shows [a time that some monotonic clock has carried](carried-time.md) |
| Otherwise | either way, when a majority has kept to another time for a minute. So even one machine rides out a short jump. [A takeover does not begin that minute again](../bugs/takeovers-put-off-a-step.md) |
| Before the cluster's first table | also when more machines back another time than ever backed this one |

If most machines are gone for good, the operator starts new ones, or vouches for the rest with `--trust-clocks`. A server whose wall clock is over 2 s off says so in its log, and in `refloat_clock_skew_seconds`.

## What it cannot do

A cluster that was off for two hours sees just what one sees that was off for a second and has clocks two hours ahead. To expire a cell in the first is to expire it early in the second. So one of late and early must be allowed, and late loses nothing.
**After the whole cluster was off, or its time has stepped forwards, cells expire late by that much.** That lasts until the limit on age, or three minutes, has passed since the step, so it does not add up over the years.
The record keeps 32 lines. Beyond that the two that were left closest together become one, which can only make expiry later. Two stay apart if a limit on age has just moved from one to the other.
The lateness also lasts for as long as some dead server's log cannot be fenced.

For the same reason [timestamps can be wrong](../bugs/timestamps-without-right-clocks.md) when no majority of right clocks is up.

## Wrong guesses

- The first design compared each server's wall clock with the coordinator's clock on arrival. Every report is late by its time in the network, so the median
  would have pulled the whole cluster about a millisecond behind, and a client would have seen timestamps from before it sent its write. A server now
  reports both of its clocks at one moment, and their difference does not depend on the delay.
- The minute of patience was at first unconditional. At a cold start that would let the first machine to come up, with its coordinator and its server agreeing
  on a dead battery's date, hold the whole cluster there for a minute. So a time was replaced at once by one that more machines backed than ever backed it. But then one machine that joined during a jump of all was enough. The shortcut is now only for a cluster that has never had a table.
- Without a majority, tables with a limit on age at first stayed offline, and the simulation mended the clocks to get them back. That broke the promise of 60 s, even with every clock right.
- A new coordinator at first took the time from each server's *first* report. In `drill failover`, with the coordinator stopped nine tenths of the time, all of those reports had waited
  4 s in a queue, and the whole cluster went back by that much. It now takes the latest time that it hears during its first minute, and for 10 s after it has been found behind.
- A server with no witness left at first believed its own gap. In the wide simulation's seed 1072 one leapt, its only witness died, and the leap became the cluster's time. A gap that nobody bears out now never counts (`aLeapThatNobodyIsLeftToBearOutDoesNotCount`).

`RunningTimeTest`, `WrongClockTest` and `ColdStartRun` run the whole store in virtual time with wrong clocks, and `ClusterClockTest` checks the voting.
The wide simulation stops the clocks of servers and coordinators, and makes them leap (`ClockFaults`).
`StoppedClocksRun`, in every plain seed, suspends a whole machine or makes it leap or run fast, while any number of the others are paused, killed or cut off.
With real processes, a server was suspended for 20 s with every coordinator dead. On waking it hid a cell that had expired meanwhile, and its first timestamp was within 10 ms of the true time.
