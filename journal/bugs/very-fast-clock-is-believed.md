# A monotonic clock that runs at many times its rate expires cells early

Id: C48. Status: early expiry is fixed on the last of several machines. The rest is open.

Found by: the developer, in virtual time, while attacking the fix of [C46](quick-small-leaps-add-up.md).

## What a user saw

One machine's monotonic clock gains over 2 s within about a quarter of a second, smoothly or in leaps of under half a second. Cells with a limit on age then expire early on every server, and timestamps are as far ahead.
In virtual time, ten times the true rate cost nothing. Twelve times, for 20 s, cost 5 s on the coordinator's machine, and fifteen times cost 140 s on another. If the machine's timers do not speed up with its clock, five times can be enough.
With real processes, ten times was outvoted on idle processors, though cells expired up to 1.1 s early. On busy ones, where calls took up to 2 s, eight and ten times were believed.
It takes a faulty hypervisor or processor. Stop that machine.

## Cause

No look at the clock is late, so the process sees no gap. Outvoting it takes a timer and a round trip, and by then its lead is over 2 s. Such a lead is believed on one machine's word.

## What was tried

A coordinator now asks witnesses at the pace of its own clock, as servers do. That [cured rates up to ten](fast-coordinator-outran-the-heartbeats.md) (C60). No pace is enough for every rate.

We then built the rule that a far lead counts only from two machines, and that two witnesses take back a lead of any size. This page's test passed with it, and `twoMachinesOfThreeThatWereSuspendedTogetherDoNotOutvoteTheCoordinator` failed: timestamps were behind. It was undone.

No rule passes both. Of three machines, one that gains 3 s between two messages shows the same readings as two that were suspended for 3 s, as two virtual machines of one host can be.
Either the two catch up with the third, or they outvote it. We keep what is right after the suspension, which is the likelier fault.

## What is cured, and what is left

That argument overlooked that suspended machines do not answer. With [anchored clocks](../decisions/anchored-clocks.md) both tests pass, and no lead is believed on one machine's word while another's clock answers (`RunningTimeTest.norDoesOneAtSixtyTimesItsRate`).

A fast clock was still believed while its machine had the only anchored clocks. On HDFS that follows a cold start during which every other server and coordinator is away, or too slow for that clock's timeouts.
On the file service it took a new coordinator, which inherited no anchors of file nodes, and the restart of every other server.
With two machines, on any storage, it was believed if it [turned fast just as its calls went unanswered](../runs/independent-test-of-time.md), and such leads added up (`FastClockTest.norOneSoundOne`).

Three changes ended those. One machine's lead now always needs a second machine's word.

- **Rule 2 needs another's wall clock with two machines too.** That had been left out because a suspension could then put timestamps behind, which [the carried time](../decisions/carried-time.md) has cured.
  A lead that is within a second of that wall clock is believed at once, as it cannot add up. Without that, suspensions of 0.7 s left timestamps a second behind.
- **A new coordinator inherits the anchors of file nodes from the servers,** which show them while no coordinator tells them the time. We had planned to log them. But a server whose clock could be believed has run on, and so has them, and nothing need be stored.
- **A cold start on one machine's word goes no further than most wall clocks,** if those have reached the record. That covers file nodes that restarted too. Its price: if most wall clocks jump back just then, by less than the time since the record, timestamps follow them until they return.

That left a cluster in which only one machine has a clock. It sees the same in four minutes at twice the rate as in eight at the true one. We argued that a client's clock would be one word against one, and that clients are suspended far more often than servers run fast.

The other machine need not be away for long, since the wait before a cold start is counted on the fast clock. These runs of `MixedFaultsRun` have two machines, with the file nodes on them, and were still wrong after the three changes.
With file nodes on other machines, none of them is 0.3 s early or ahead.

| seed | the sound machine, while the fast one made a cold start | early | stamps ahead |
|---|---|---|---|
| 9306 | Cut off, and later without power for 33 s | 8.6 s | 19.2 s |
| 9309 | Without power for 1.1 s | 3.5 s | 3.8 s |
| 9329 | Paused | none | 22.2 s |

In each, storage took the coordinator's log while no other machine showed a clock, as HDFS would. We built two cures for that in "Hold a cold start to another machine's clock, or make none", and took them out in "Let the last machine make its cold start again".

| cure | the three seeds | what it broke |
|---|---|---|
| A. No cold start while a file node is silent and no other machine answers | 9306 is not early, but 45 s late. 9309 is 3.4 s early, and 9329 is 15 s ahead | See the third row |
| B. With no majority of wall clocks, another machine's limits the cold start | No gain: 8.4 and 3.2 s early, and 9329 is 59 s ahead | No existing test of time |
| Both | 9306 and 9309 are not early. 9329 is 59 s ahead, which we did not trace | Three cases of `RunningTimeWithFileNodesTest`, such as `theFirstMachineToComeBackLeavesNoTimestampsAheadAndTheOthersSetTheTimeRightAtOnce`. A sound machine that is alone opens no shard, or refuses tables with a limit on age, for over 60 s |
| A, also where storage has no clocks | Not run | In `aFastClockThatNoOtherAnswersExpiresNothingEarly` the last machine takes no write in 60 s, before any clock is faulty |

So we concluded that a lone machine either believes its clock or stops serving. One doubt is left: in these simulations storage goes on taking logs after its file nodes have died, which the real file service cannot do.
There a lone machine has no log and makes no cold start, so these seeds and the price of A may both belong to HDFS alone. That was not tried with real processes.

**Tests.** `FastClockTest.norOneSoundOne` and `aNewCoordinatorDoesNotBelieveTheOnlyServerThatRanOn` failed before these changes.

## Clients as a second clock

[An independent reader](../runs/promise-check-version-6.md#the-arguments-that-no-cure-exists) refuted that conclusion. A suspended client shows one gap, where a fast server shows a steady gain. And nobody need know whose clock is wrong: ageing cells at the slower rate loses nothing.

- A server or coordinator is *alone* if no other machine has had a say in its time for half a second. It says so in every reply, also to the held call for shard maps, which even an idle client makes.
- Such a client then calls `ClientClocks.Compare` without a pause. The node holds each call for a heartbeat of its own clock, or up to 2 s among hundreds of clients, for those that show no gain. A cluster that is not alone pays nothing.
- The client brings back the node's last reading with its own clock. That bounds their offset from both sides, so no delay looks like a gain (`ClockGain`). A gain of over 0.1 s at once counts only if it goes on within four comparisons.
- A server takes the gain off its time of expiry and its marks at once. The coordinator then records a step that lowers every former line by the gain (`TimeSteps.afterGain`), so it reaches all servers and outlasts a restart. No stored form changed.

| | before | after |
|---|---|---|
| seed 9306, early | 8.6 s | none |
| seed 9309, early | 3.5 s | none |
| the next 16 seeds with two machines (9310 to 9366), worst early | not run | 0.97 s |

The price is lateness, as after any step. Cells live longer by the gain until their limit, or three minutes, has passed since: up to 138 s in those seeds, whose cells live for 15 s. A client whose clock is slow does the same to a sound machine that is alone, and the coordinator logs a warning. It can at worst stop cells from ageing.

| option | why not |
|---|---|
| Compare the clocks that writes already carry | It misses readers and idle clients. And the first request after a silence cannot be judged, so it would have to be refused |
| Compare only at the coordinator | A cluster of one machine serves without one |
| Compare only four clients | Built first. An independent reader put four on the faulty host, and they kept a sound one out for ever |
| Set the running time back | That is a cold start, four times a second |
| Count a single gap too | Every suspension of a client would show expired cells for as long |

## Clocks that are shown in passing

[The next reader](../runs/promise-check-version-7.md#the-cures-and-what-is-left) saw that older clients never call `Compare`, though their writes carry clocks. Nor does a script's client live long enough to show a rate. These now go before the same rule (`ClockGain.compareInPassing`):

| who | its clock |
|---|---|
| A writer of any release, the first included | A change's stamp, less its remaining timeout. That is the client's monotonic clock as it sends, however long the change has queued there |
| Clients that live for one call | Their machine's wall clock, in each one's first write or comparison |
| A gateway's callers | The wall clock in each call, which the gateway shows to lone nodes, for each host and each connection |

Nothing is brought back, so these bound the offset from one side only, and a delay looks like a gain. Four rules keep that from putting expiry off.
A quarter of a second of delay is allowed for. A larger gap counts only if the gain goes on, within as long again as the silence before it, so that a writer of rare bursts is heard. What follows a gap bears out at most eight times itself. And a wall clock that is set back begins afresh.
A reader then found that a lead which falls and rises was counted each time, as with three callers of one gateway whose clocks differ. So up to 4 s of what a clock has had counted is not counted again.

| option | why not |
|---|---|
| Only the wall clock of a write, as the reader proposed | The first release sends none, and it may be set from the faulty machine |
| All of a gateway's callers as one clock, taken from their writes | Built first. A caller on the faulty host made a sound one look set back at each write, and ten sound ones within 4.5 s made cells last a third longer |
| Take the arrival for exact | By reasoning, each slow message would count and each quick one lower the mark again, so jitter would add up |
| Bound the other side by the last write that the client has finished | It lags by a whole pause between writes |

The price falls only on a lone machine: a writer whose delay keeps growing, or that is suspended twice in quick succession, puts expiry off by as much.

## The last of several machines

A cluster that *has* other machines need not believe its last one. It can wait, and ageing nothing meanwhile loses nothing.
So when the time is decided with no other machine's clock, whatever no client has borne out counts as gain (`ClockGain.unchecked`). The steps that make up for a gain were there already, so this adds no source of time and no stored form.
The procedure log's clock now leaves out the same steps, which keeps undo and tokens. It does so on a cluster of one machine too, as far as a client shows a gain.

- It counts only when the time is *decided* alone. A server that is merely cut off decides nothing, or each partition would make every cell younger.
- A server that a coordinator still tells the time leaves the counting to it. Our first draft let each count for itself. An idle client compares clocks only with the coordinator, so a server can find gain though a sound client is connected.

**Cost.** A sound last machine with no client elsewhere expires nothing, and cells are then late by that long, as after an outage. An abandoned load keeps its lock meanwhile, until somebody cancels it. A client that has only used `Admin` shows no clock. The coordinator records a step about every 0.75 s.
After a day the missing machines are forgotten, and the machine is a cluster of one.

**Tests.** `LoneMachineTest.onTheLastOfSeveralMachinesCellsStopAgeingUntilAnotherClockAnswers` and `norDoesAnUndoAgeOnThatMachine` failed without it. In the second, an undo had aged by four minutes in one.

## What is left

1. **On a cluster of one machine, what the clock gains while no other machine shows it a rate.** Nobody is connected, or only readers from before version 7, whose reads and calls for maps carry no clock. For a clock that is shown in passing, it is the gain since the last showing, and a first gap until the next one.
   In each case the machine sees what a sound one sees in a longer time, beside a client that was silent or suspended. An idle client of today joins in within 3 s of the node's clock.
   `LoneMachineTest.andGoEarlyByNoMoreThanItsClockGains` asserts that bound, and `cellsLastThoughNoClientIsConnected` is the expected failure.
2. **Timestamps are ahead** (18.2, 3.7 and 7.1 s in the three seeds). A fast machine with a sound client sees the same as a sound machine with a slow one, and here neither choice is harmless.
   Several clients that agree are no majority: nothing shows that they have separate hosts, and whoever may read could pass for many and set every timestamp back.

**Tests.** `AnchoredClocksTest.aFastClockThatNoOtherAnswersExpiresNothingEarly` was this bug's expected failure, and passes unchanged. `LoneMachineTest` has rates up to 60, a slow link, no coordinator, a power cut, many clients, and a client that is suspended. It also has older writers, scripts and a gateway's caller.
