# Two cases of the failover table took over ten seconds

Id: FO1. Status: open.

Found by: the developers, in [the closing runs](../runs/closing-runs-at-version-10.md) at `1cfbe20b`, with the seed 405944105. Three cases shared eight cores with other tests. They were not repeated.

- In `server/slow-processor`, a request waited 10.5 s. A dead server's shard went to the starved one, which was evicted after 8 s of its trouble, and not the usual 5.
- In `standby/cut-outbound`, one waited 13.2 s. The sound standby began its takeover 6 s after the active coordinator's death, and was active 2.3 s later. We do not know why it waited.

No write was lost. Nothing has been tried, and there is no expected failure yet.
