# An open that had only just begun counted as the quickest

Status: fixed.

Found by: `SlowHeirsTest`, seed 4, when other changes had shifted its schedule. Each call to storage takes 3 to 9 s there, and some shards were offline for 63 s. Nothing was lost.

## The cause

We first suspected the new early opens and the fence at a verdict. But over ten seeds the longest outage averaged 44 s at `261d578e` and 46 s with them, and the old build also passed 60 s once.

The rule for stragglers [counts an idle server as the quickest that has been seen](opens-made-their-reads-in-turn.md). It took that from opens under way too, whose times are only lower bounds.
An heir had opened 14 of its 22 shards in 11 s, and was getting on. Then a peer first answered about an open that was 1 s old, and that would take 14 s. It and the two idle servers counted as needing 1 s, so the heir lost its last eight shards, which began again elsewhere.

## The fix

Only an open that has ended can be the quickest, and no peer counts as quicker than that. While none has ended, peers count as needing at least what the heir did to get as far as it has. So the rule is never less patient than before.

## The test

`LateServersTest.norAreTheyOnceAPeerHasBegunAnOpenOfItsOwn`. Without the fix, creating a table of one shard had 150 opens begun again.
