# Two cases of the failover table took over ten seconds

Id: FO1. Status: open.

Found by: the developers, in [the closing runs](../runs/closing-runs-at-version-10.md) at `1cfbe20b`, with the seed 405944105. Three cases shared eight cores with other tests. They were not repeated.

- In `server/slow-processor`, a request waited 10.5 s. A dead server's shard went to the starved one, which was evicted after 8 s of its trouble, and not the usual 5.
- In `standby/cut-outbound`, one waited 13.2 s. The sound standby began its takeover 6 s after the active coordinator's death, and was active 2.3 s later.

[At `05d086c6`](../runs/last-closing-runs.md), with two cases at once on four busy cores, four failed. With the seed 224233183 a request waited 10.7 s in `server/slow-processor` and `rack/slow-processor`, and 11.9 s in `file-node/cut-from-restarted-file-nodes`. With 1765496630 one waited 12.0 s in `every-standby/cut-from-file-nodes`. These were not traced.

No write was lost.

## Cause

Both waits fit limits that stretch on a busy machine. The detector gives a starved server up to three times as long while the median server waits for its log. A standby gives the active coordinator up to three times as long after a silence that proved harmless.
A test shows the first. The second is from reading, since the run's logs are gone.

## Why it is open

Both were added so that [a starved cluster](../decisions/starved-restart.md) does not evict and depose its way into a longer outage. Taking them out would trade the target of 10 s against the promise of 60 s, so we did not try it.

Test: `FailureDetectionTest.aStarvedServerIsEvictedInTimeThoughAllLogsAreALittleSlow`, an expected failure.
