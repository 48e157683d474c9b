# Run with: promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: offline shards page though one scrape in four finds the coordinator restarting
    interval: 15s
    input_series:
      - series: refloat_shards_offline{instance="a"}
        values: 16x2 stale 16x2 stale 16x2 stale
    alert_rule_test:
      - alertname: RefloatShardsOffline
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 16 shards are served by nobody}
  - name: a brief outage that ends under another coordinator pages nobody
    interval: 15s
    input_series:
      - series: refloat_shards_offline{instance="a"}
        values: 0 16 stale
      - series: refloat_shards_offline{instance="b"}
        values: _ _ _ 0x10
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="RefloatShardsOffline", alertstate="firing"}[3m])
        eval_time: 3m
        exp_samples: []
  - name: a coordinator that restarts each minute pages
    interval: 1m
    input_series:
      - series: refloat_coordinator_generation{instance="a"}
        values: 1+1x10
    alert_rule_test:
      - alertname: RefloatCoordinatorKeepsChanging
        eval_time: 3m
      - alertname: RefloatCoordinatorKeepsChanging
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No coordinator stays active, so recoveries may never end"}
  - name: snapshots that keep failing raise a ticket
    interval: 1m
    input_series:
      - series: refloat_procedure_snapshot_failures_total{instance="a"}
        values: 0+6x20
    alert_rule_test:
      - alertname: RefloatSnapshotsFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The coordinator's snapshots keep failing, so its restart takes ever longer"}
  - name: a list of the revoked that stays bad raises a ticket
    interval: 1m
    input_series:
      - series: refloat_credentials_trouble{instance="a",part="revoked"}
        values: 1x5
    alert_rule_test:
      - alertname: RefloatCredentialsNotTakenUp
        eval_time: 1m
      - alertname: RefloatCredentialsNotTakenUp
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, part: revoked}
            exp_annotations: {summary: "a cannot take up a part of its credentials: revoked"}
  - name: at Prometheus's default interval, offline shards page though every second scrape fails
    interval: 1m
    input_series:
      - series: refloat_shards_offline{instance="a"}
        values: 16 stale 16 stale 16 stale
    alert_rule_test:
      - alertname: RefloatShardsOffline
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 16 shards are served by nobody}
  - name: a loss that only a client has seen pages
    interval: 1m
    input_series:
      - {series: 'refloat_lost_segments{instance="c"}', values: 0x5}
      - {series: 'refloat_reported_losses{instance="a"}', values: 1x5}
    alert_rule_test:
      - alertname: RefloatDataLost
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "1 files or parts of logs are lost; 'refloat lost list' names the tables and keys"}
  - name: files that cannot be read page while repair still waits for their nodes
    interval: 1m
    input_series:
      - {series: 'refloat_unreadable_segments{instance="c"}', values: 4x5}
    promql_expr_test:
      - expr: count(ALERTS{alertname="RefloatFilesUnreadable", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: "{}", value: 1}]
  - name: two dead members of five page, however long they have been gone
    interval: 1m
    input_series:
      - {series: 'refloat_catalog_members{instance="a"}', values: 5x20}
      - {series: 'refloat_ready{instance="a"}', values: 1x20}
      - {series: 'refloat_ready{instance="b"}', values: 1x20}
      - {series: 'refloat_ready{instance="c"}', values: 1x20}
      - {series: 'refloat_node{instance="a",role="catalog"}', values: 1x20}
      - {series: 'refloat_node{instance="b",role="catalog"}', values: 1x20}
      - {series: 'refloat_node{instance="c",role="catalog"}', values: 1x20}
    promql_expr_test:
      - expr: count(ALERTS{alertname="RefloatCatalogHasNoSpareMember", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: "{}", value: 1}]
  - name: a catalog that was cut from five members to three pages nobody
    interval: 1m
    input_series:
      - {series: 'refloat_catalog_members{instance="a"}', values: 5 3x20}
      - {series: 'refloat_ready{instance="a"}', values: 1x20}
      - {series: 'refloat_ready{instance="b"}', values: 1x20}
      - {series: 'refloat_ready{instance="c"}', values: 1x20}
      - {series: 'refloat_node{instance="a",role="catalog"}', values: 1x20}
      - {series: 'refloat_node{instance="b",role="catalog"}', values: 1x20}
      - {series: 'refloat_node{instance="c",role="catalog"}', values: 1x20}
      - {series: 'refloat_node{instance="d",role="catalog"}', values: 1 stale}
      - {series: 'refloat_node{instance="e",role="catalog"}', values: 1 stale}
    alert_rule_test:
      - {alertname: RefloatCatalogHasNoSpareMember, eval_time: 15m}
  - name: repair that makes no copy pages, though files that lack one are being deleted
    interval: 1m
    input_series:
      - {series: 'refloat_under_replicated_segments{instance="a"}', values: 5000-1x60}
      - {series: 'refloat_repair_bytes_total{instance="a"}', values: 7x60}
    promql_expr_test:
      - expr: count(ALERTS{alertname="RefloatUnderReplicated", alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: "{}", value: 1}]
  - name: repair that gains pages nobody
    interval: 1m
    input_series:
      - {series: 'refloat_under_replicated_segments{instance="a"}', values: 5000-50x60}
      - {series: 'refloat_repair_bytes_total{instance="a"}', values: 0+1000000x60}
    alert_rule_test:
      - {alertname: RefloatUnderReplicated, eval_time: 50m}
  - name: slow requests raise a ticket across a takeover, and one bad minute does not
    interval: 1m
    input_series:
      - series: refloat_caller_slow_ratio{instance="a", caller="dash"}
        values: 0.25x5 stale
      - series: refloat_caller_slow_ratio{instance="b", caller="dash"}
        values: _x6 0.25x20
      - series: refloat_caller_slow_ratio{instance="a", caller="brief"}
        values: 0 1 0x20
    alert_rule_test:
      - alertname: RefloatRequestsSlow
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket, caller: dash}
            exp_annotations: {summary: "25% of the requests by 'dash' are slow"}
  - name: a late backup stays late through a takeover
    interval: 1m
    input_series:
      - series: refloat_backup_age_seconds{instance="a", schedule="site"}
        values: 7200 7260 stale
      - series: refloat_backup_age_limit_seconds{instance="a", schedule="site"}
        values: 5400 5400 stale
    alert_rule_test:
      - alertname: RefloatBackupsLate
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: ticket, schedule: site}
            exp_annotations: {summary: Schedule site has left writes in no backup for 2h 1m 0s}
  - name: a table that stays near its limit on space raises a ticket
    interval: 15s
    input_series:
      - {series: 'refloat_space_used_bytes{instance="a", table="t"}', values: 95x40}
      - {series: 'refloat_space_limit_bytes{instance="a", table="t"}', values: 100x40}
      - {series: 'refloat_space_used_bytes{instance="a", table="u"}', values: 50x40}
      - {series: 'refloat_space_limit_bytes{instance="a", table="u"}', values: 100x40}
    alert_rule_test:
      - alertname: RefloatTableNearItsLimit
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: ticket, table: t}
            exp_annotations: {summary: "Table 't' has used 95% of its space"}
