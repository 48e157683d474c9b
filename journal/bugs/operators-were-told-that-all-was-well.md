# Operators were told that all was well

Ids: W1, W2, W3, A6. Status: fixed.

Found by: trying the console in a browser while nodes were frozen, and the alerts with `promtool`.

## What a user saw

- With every server frozen for 65 s, `status` and the console said that all shards served, and nothing showed afterwards (W1).
- A takeover turned a recovery of 6.5 s into one of 354 ms. A death during 25 s of paused coordinators was drawn as 2.3 s (W2).
- A dead standby was forgotten when the other coordinator restarted (W3).
- With shards offline for an hour, and one scrape in four finding no coordinator, no alert fired (A6).

## The causes, and the cures

**"Offline" meant "not assigned".** Nobody is evicted while all servers are silent, so nothing was offline. Now `Availability` is the one place that says which shards serve,
for `status`, the metrics, the chart and the search. A shard on a server that has been silent for 1 s is offline.

A new coordinator knows nothing for its first second, and with all servers frozen there is a new one every 10 s.

| what to say in that second | why, or why not |
|---|---|
| They serve | The page turns green at each takeover, and the alert's minute begins again |
| They are offline | Every ordinary takeover is drawn as a total outage |
| **They are unconfirmed** | Chosen. The console says so, `status` does not count them as serving, and the gauges appear only once the answer is known |

**What was only for display was only in memory.** `ClusterHistory` is now part of the durable state: how long each detection took, the last 100 times of silence, and the coordinators
of the last week. It costs one small record for each death, two or so for each silence, and one an hour for each coordinator. We did not record the whole chart, which would add records
all through a recovery. The coordinator calls a failure's start known only if it saw that server alive after it last took over or woke. Otherwise the page says that it may have been earlier.

We first kept the last 1,000 detections in a list of their own. `MonthsSimulationTest` saw it grow, and it outlived the recoveries that it described. Each is now two fields of its recovery.

Warning of "no standby" alone needs no record, and the console does that too; `status` already lists each coordinator that it is given. But with three coordinators it would still say that every node is up. No command forgets a retired coordinator: it is missed for a week,
unless another takes its name or address.

**Prometheus begins an alert's wait again when its series is missing.** `last_over_time` alone would also keep a dead coordinator's last value beside its successor's zero. So each rule takes the present value
if there is one, and otherwise the last of 45 s. A longer gap raises `RefloatNoActiveCoordinator`. Takeovers in a row, and snapshots that fail, have alerts of their own.

## The tests

`InspectionTest`, `ConsoleInBrowserTest.withEveryServerFrozenNoShardIsSaidToServe`, and `promtool test rules deploy/alerts-test.yml`, which CI does not run. Three of its four cases fail with the old rules.
