# Paused servers age what a suspended machine stamped on waking

Id: C29. Status: open.

Found by: a tester, with real processes, who attacked the fixes of [C24](bug-late-wakers-aged-new-cells.md) and [C26](bug-woken-coordinator-did-not-read-the-marks.md).

## What a user sees

The machine with the only coordinator and a server is suspended, so that its clocks stand still. A moment later the other servers are paused. The machine wakes first, 22 s later, and acknowledges puts with timestamps that are 23 s behind.
When the others are resumed, those cells can age by the whole pause at once: one that was to live for 20 s was gone after 12 s. That happened in two of six runs. In others the cell survived, but timestamps stayed behind, also in tables with no limit on age.

Resume paused servers before a suspended coordinator's machine. That advice follows from the cause.

## Cause

Paused servers leave no [marks](cluster-time.md#monotonic-clocks-that-stop-or-leap) in storage, so nothing moves the woken coordinator's time. It confirms its own server's old time, although most wall clocks are ahead.
The other servers then bear out each other's pause, and `ClusterClock.follow` catches up with them, past what was stamped meanwhile.

## Test

`RunningTimeTest.serversThatWerePausedAgeNothingThatASuspendedMachineStampedOnWaking`, marked as a known bug. The cell is there before the others wake, and gone 5 s later.

## Left to try

No cure has been attempted, for it was found too late to test one.
- A catch-up past a time that cells were stamped by keeps the old line for them, as a step does.
- Or the coordinator confirms nothing while most wall clocks are ahead and most servers are silent, and makes a cold start then.
