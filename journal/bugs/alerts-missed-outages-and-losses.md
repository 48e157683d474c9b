# Alerts missed an outage and a reported loss, and guessed the size of the catalog

Id: OP11, OP12, AS3, AS12. Status: fixed.

Found by: an independent test of the operator's tools at `67bf8071`, on real processes, and an independent review of assumptions.

## What a user saw

With the manual's Prometheus, nothing paged while every shard was offline and the coordinator kept restarting. Nothing paged for a loss that a client had reported, and the console said that all was well. The page for a catalog with no spare member cleared itself after a day, and fired for a day after a sound removal.

## Cause

The rules bridged gaps of 45 s, and Prometheus scrapes each minute by default. Reported losses had no metric. The catalog's size was taken from the series of the last day. CI never ran `alerts-test.yml`.

## Fix

The rules bridge five minutes, and are evaluated every 15 s. They use two new gauges, `refloat_reported_losses` and `refloat_catalog_members`, and the console's verdict uses the first. From a lead of the same test, files with no live copy now page after two minutes, however long repair waits for their nodes.

## Tests

`AlertRulesTest` runs `promtool` on `deploy/alerts-test.yml`, whose five new cases were seen to fail with the old rules. `StoreOnOldDisksTest` checks the count of reported losses.

## Cost

The tests need Debian's `prometheus`. With no coordinator at all, an alert about the cluster lingers for five minutes.
