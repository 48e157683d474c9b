# Returned values make another table's writes fail as FORGOTTEN

Ids: JC2. Status: open.

Found by: an independent test of the Java client at `4aec7cd4`.

## How it showed

One table of 40 shards had had appends that returned 200 KB each. Thirty clients incremented another table while one of two servers was killed, and 26 to 225 increments ended as `FORGOTTEN`, with an unknown effect. So did all 20 whose answers were lost with a connection amid such appends. Both have repeated at version 13.

## Cause

This is from reading. `DedupBudget.halveLargest` halves each shard at most once, from the largest down. Once the total is over 1.5 times the limit that cannot be enough, so it goes on to the smallest shard, which has no values to drop and forgets outcomes. An heir gets that far over the limit at once, just when clients retry.

## A cure, not yet tried

Shrink all shards to one common level, and drop returned values across the server before any outcome.

Test: `CrowdedServerTest` cuts a simulated client off amid an increment, which ends as `FORGOTTEN`. It is expected to fail.
