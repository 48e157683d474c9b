# Opens made their reads in turn, and joins got only 3 s

Id: N25. Status: fixed.

Found by: the developers, in [a sweep of slow storage](opens-were-begun-again-and-again.md).

## How it showed

Each call to storage took 3 to 9 s, while servers were killed and restarted for half a minute. In 7 seeds of 20 some shard was offline for over 60 s.

## The cause

We had blamed the rule for stragglers, which takes an idle server for a quick one. That was the lesser half: with idle servers counted as the quickest that had been seen, 7 seeds still failed.

An open made too many calls one after another. It read each dead owner's manifest only when it had the last one's tail. And in storage that needs a thread for each read, as HDFS does, it read its runs one at a time.

## The fix

All manifests are read as soon as the command comes, and the ends of runs on threads of their own. All 20 seeds then passed, but a later build's schedule failed one again: 137 shards were taken from an heir that was getting on.
So an idle server now counts as the quickest that has been seen, or else as no quicker than the heir has been. All 20 pass with both changes. The cost: a lone heir that creeps is left to the scout, after 20 s and not 5.

A search for fixed limits found two more. A server's join and its reports of files each had 3 s for a try, and both wait for the coordinator's log. With slower appends no server ever joined, and no flush ended. A late try is now kept while the next one runs.

## The tests

`SlowHeirsTest` has one of the failing seeds. `SlowRecordsTest` and `UpkeepTest.aFlushEndsThoughEveryAnswerToItsReportIsLate` failed without the fix too.
