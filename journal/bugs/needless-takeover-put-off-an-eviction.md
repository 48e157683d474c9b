# On slow storage, a needless takeover put off an eviction

Id: C82. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for [C71](coordinator-behind-a-slow-link-stayed.md). That fix caused it.

## How it showed

Every disk took 700 ms longer to sync, and nobody could call one of two servers, though its heartbeats got out. The healthy coordinator resigned shortly before it would have evicted that server, and its successor began to count afresh.
That server's shards were offline for 62 to 67 s, instead of 33 to 39 s.

## The cause

A coordinator suspected its own link whenever its log was slow and it could not call half of the servers. Its log is also slow when storage is.

## The fix

It suspects its link only if a server that it cannot call reports much shorter waits than its own: under a quarter (`EvictionRules.suspectsOwnLink`).

`SlowCoordinatorTest.butNotIfTheirLogsAreAsSlow` failed without the fix. With it, the tester's script gave an outage of 34 s and no takeover (one run).

## What it cost

A coordinator behind a slow link stays, as it did before C71's fix, if the servers that it cannot call are slow as well.
With real processes and C71's fault (700 ms each way, two servers), it still gave way, after 24 and 29 s; a table with a limit on age was offline for 47 and 54 s.
Before this change, two runs took under 13 s and over 26 s to give way. That is too few to say whether it has become slower.
