# A caller that only announced requests starved others' large writes

Id: X12. Status: fixed. [A queue](large-writes-had-no-queue.md) has since replaced `LargeRequestFairness` and its tests.

Found by: a tester, with real processes, who attacked [the fix for S21](large-writes-were-passed-again-and-again.md), which had caused it.

## How it showed

Once a second, one caller announced four writes of 20 MB, sent none of their bytes, and cancelled them. Of another client's 100 writes of 1 MB, 77 timed out. Nothing was lost.

## The cause

Bulky requests make way for the connection that has been refused for longest. The caller's own announcements had its later ones refused, so that was always the caller.
Each other request made way for at most 5 s, but the next one did so again, and the delays added up.

## The fix

- A connection whose own announcements fill the room is refused without gaining any seniority (`LargeRequestAdmission`).
- There are other ways to be refused, and a caller may have many connections. So a port makes way for at most 1.5 s of any round of 4.5 s, whoever waits (`LargeRequestFairness`).

## The tests

`LargeRequestAdmissionTest.nobodyMakesWayForAConnectionThatOnlyItsOwnAnnouncementsKeepOut` and `LargeRequestFairnessTest.callersWhoAreAlwaysRefusedLeaveOthersMostOfTheTime` were seen to fail without the fix.
The tester's case was run again: all 100 writes succeeded in 9.1 s, against 9.0 s and 7.4 s without the caller.

## What it cost

Fewer connections that have waited are let ahead in each second. So where many clients compete for the room, the longest waits will be longer than S21's page shows. We did not measure that again.
A caller that does have itself refused in another way can still keep others' bulky requests out for a third of the time. No format or message changed.
