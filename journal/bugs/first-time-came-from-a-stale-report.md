# A new cluster's time began over 100 ms behind

Id: C25. Status: fixed.

Found by: a developer, when a change of schedule made `WrongClockTest` fail at its first write, with no fault. Nine seeds of a hundred did.

**Cause.** A server read its clock for the request to join, and the call then waited for a coordinator to become active. The cluster's first time was taken from that old reading, and is put right by only a millisecond a second.

**Fix.** The request is made anew each time that it is sent (`ActiveCoordinator.callAfresh`). All hundred seeds then passed, with the same tolerance.

**Test.** `WrongClockTest.theFirstTimestampIsTrueThoughServersWaitedForACoordinator` has the nine seeds.

**Cost.** None. The first time is still behind by as long as the request took to arrive.
