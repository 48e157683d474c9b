# Paused servers age what a suspended machine stamped on waking

Id: C29. Status: fixed.

Found by: a tester, with real processes, who attacked the fixes of [C24](late-wakers-aged-new-cells.md) and [C26](woken-coordinator-did-not-read-the-marks.md).

## How it showed

The machine with the only coordinator and a server is suspended, so that its clocks stand still. A moment later the other servers are paused. The machine wakes first, 22 s later, and acknowledges puts with timestamps that are 23 s behind.
When the others are resumed, those cells can age by the whole pause at once: one that was to live for 20 s was gone after 12 s. That happened in two of six runs. In others the cell survived, but timestamps stayed behind, also in tables with no limit on age.

## Cause

Paused servers leave no [marks](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap) in storage, so nothing moves the woken coordinator's time. It confirms its own server's old time, although most wall clocks are ahead.
The other servers then bear out each other's pause, and `ClusterClock.follow` catches up with them, past what was stamped meanwhile.

## Fix

The first of [the invariants](../decisions/cluster-time.md#four-invariants): a time is confirmed or copied only while two machines show it. The woken coordinator hears no other machine, so it gives no word. If that lasts it makes a cold start, after which the sleepers' pause no longer counts.
The same rule closes three neighbours: a restarted server or a new coordinator that copies the woken machine's time and then confirms it, and one sleeper that gives up its gap on that machine's word alone.

## Tests

In `RunningTimeTest`: `serversThatWerePausedAgeNothing…`, `norDoTheyIfAFreshProcessHasCopied…` and `norIfOneOfThemWakesEarly…`. `StoppedClocksRun` draws such faults at random.

**Attempts to break it.** For a moment after it wakes, a coordinator takes what it heard before the suspension for recent. Seed 608 of `StoppedClocksRun` had a server give up its gap on its word in that moment, and by reading a server that had begun to join could copy its time.
Now the first must hear the same again a second later, and the second waits anew if its wall clock has run on. `norIfItAsksTheCoordinator…` and `norIfAServerHadBegunToJoin…` show both.

[What it cost](../decisions/cluster-time.md#what-the-invariants-cost) is told with the design. Until another server wakes, the woken machine's [timestamps are still behind](woken-machine-stamps-in-the-past.md) (C44).

**Weighed and not built.** Keeping the old line when the time catches up. What the sleepers had hidden by then would come back.

The tester's case was run once more with real processes: the put survived, and timestamps were true 6 s after the others were resumed.
