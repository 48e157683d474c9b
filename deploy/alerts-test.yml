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
