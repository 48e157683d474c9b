# Prometheus alerts for one cluster, whose nodes are scraped under the job "refloat".
# docs/operating/alerts.md says what to do about each. A page means that clients are hurt, or that one
# more failure would hurt them. A server that dies and is recovered wakes nobody.
#
# Only the active coordinator, or the catalog's leader, has the series about the whole cluster. A
# gap in one would begin an alert's wait again, so each is bridged: the present value if there is
# one, and otherwise the last. A gap of over 30 s also raises an alert of its own.
groups:
  - name: refloat-pages
    interval: 15s
    rules:
      - alert: RefloatShardsOffline
        expr: (max(refloat_shards_offline) or max(last_over_time(refloat_shards_offline[5m]))) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} shards are served by nobody"}
      - alert: RefloatNoActiveCoordinator
        expr: absent(refloat_coordinator_active == 1)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No coordinator is active, so a dead server would not be recovered"}
      - alert: RefloatCoordinatorKeepsChanging
        expr: max(changes(refloat_coordinator_generation[15m])) > 5
        labels: {severity: page}
        annotations: {summary: "No coordinator stays active, so recoveries may never end"}
      - alert: RefloatNoCatalogLeader
        # Not absent(), since a cluster on HDFS has no catalog.
        expr: count(last_over_time(refloat_catalog_leader[1d])) unless on () (refloat_catalog_leader == 1)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The catalog has no leader, so no file can be made and no log fenced"}
      - alert: RefloatCatalogHasNoSpareMember
        expr: >-
          sum(refloat_ready and on (instance) refloat_node{role="catalog"})
          <= floor(max(refloat_catalog_members and on (instance) refloat_ready == 1) / 2) + 1
        for: 10m
        labels: {severity: page}
        annotations: {summary: "The catalog has {{ $value }} ready members, and cannot lose another"}
      - alert: RefloatStorageFull
        expr: (max(refloat_storage_full) or max(last_over_time(refloat_storage_full[5m]))) == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Shared storage is full, and writes are refused"}
      - alert: RefloatDataLost
        expr: >-
          (max(refloat_lost_segments) or max(last_over_time(refloat_lost_segments[5m]))) > 0
          or (max(refloat_reported_losses) or max(last_over_time(refloat_reported_losses[5m]))) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} files or parts of logs are lost; 'refloat lost list' names the tables and keys"}
      - alert: RefloatFilesUnreadable
        expr: (max(refloat_unreadable_segments) or max(last_over_time(refloat_unreadable_segments[5m]))) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} files or parts of logs have no copy on a live node"}
      - alert: RefloatUnderReplicated
        expr: (max(refloat_under_replicated_segments) or max(last_over_time(refloat_under_replicated_segments[5m]))) > 0 and (max(delta(refloat_under_replicated_segments[15m])) >= 0 or sum(increase(refloat_repair_bytes_total[15m])) == 0)
        for: 30m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} segments lack a copy, and repair is not gaining"}
      - alert: RefloatCertificateExpiresToday
        expr: min(refloat_certificate_expiry_timestamp_seconds) - time() < 86400
        labels: {severity: page}
        annotations: {summary: "A node's certificate expires within a day"}

  - name: refloat-tickets
    interval: 15s
    rules:
      - alert: RefloatNodeDown
        expr: up{job="refloat"} == 0 or refloat_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is down, or cannot join"}
      - alert: RefloatServersKeepDying
        expr: sum(increase(refloat_recovery_seconds_count[10m])) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Servers have been recovered again and again for half an hour"}
      - alert: RefloatCatalogKeepsElecting
        # Not delta(): one election may raise the term by a thousand.
        expr: max(changes(refloat_catalog_term[15m])) > 5
        labels: {severity: ticket}
        annotations: {summary: "The catalog does not keep a leader"}
      - alert: RefloatShardsQuarantined
        expr: (max(refloat_shards_quarantined) or max(last_over_time(refloat_shards_quarantined[5m]))) > 0
        labels: {severity: ticket}
        annotations: {summary: "Servers keep crashing under {{ $value }} shards"}
      - alert: RefloatSnapshotsFailing
        expr: sum(increase(refloat_procedure_snapshot_failures_total[10m])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The coordinator's snapshots keep failing, so its restart takes ever longer"}
      - alert: RefloatOperationStuck
        expr: (max(refloat_operations_stuck) or max(last_over_time(refloat_operations_stuck[5m]))) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} operations keep failing and cannot roll back"}
      - alert: RefloatUnbalanced
        expr: (min(refloat_balancer_least_share) or min(last_over_time(refloat_balancer_least_share[5m]))) < 0.75
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "A server has only {{ $value | humanizePercentage }} of its share of shards"}
      - alert: RefloatAutomationPaused
        expr: (max(refloat_automation_paused) or max(last_over_time(refloat_automation_paused[5m]))) == 1
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "No shard has been balanced, split or merged for half an hour"}
      - alert: RefloatClockSkew
        expr: abs(refloat_clock_skew_seconds) > 5
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.instance }} is {{ $value }} s from the cluster's"}
      - alert: RefloatWalSlow
        expr: histogram_quantile(0.99, rate(refloat_wal_append_seconds_bucket[5m])) > 0.3
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} waits long for its WAL"}
      - alert: RefloatRequestsSlow
        expr: max by (caller) (avg_over_time(refloat_caller_slow_ratio[5m])) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value | humanizePercentage }} of the requests by '{{ $labels.caller }}' are slow"}
      - alert: RefloatMemtablesFull
        expr: refloat_memtable_bytes / refloat_memtable_limit_bytes > 0.95
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot flush as fast as it is written to"}
      - alert: RefloatUpkeepFailing
        expr: increase(refloat_upkeep_failures_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps failing a {{ $labels.kind }}"}
      - alert: RefloatDiskFilling
        expr: refloat_disk_free_bytes / refloat_disk_size_bytes < 0.2
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has less than a fifth of its disk free"}
      - alert: RefloatTableNearItsLimit
        expr: max by (table) (last_over_time(refloat_space_used_bytes[1m]) / last_over_time(refloat_space_limit_bytes[1m])) > 0.9
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Table '{{ $labels.table }}' has used {{ $value | humanizePercentage }} of its space"}
      - alert: RefloatDiskDead
        expr: refloat_disk_dead == 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} has failed or hangs"}
      - alert: RefloatDamagedCopies
        expr: increase(refloat_damaged_copies_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has found damage on its disk"}
      - alert: RefloatBackupsLate
        expr: >-
          max by (schedule) (max_over_time(refloat_backup_age_seconds[5m]))
          > max by (schedule) (max_over_time(refloat_backup_age_limit_seconds[5m]))
        labels: {severity: ticket}
        annotations: {summary: "Schedule {{ $labels.schedule }} has left writes in no backup for {{ $value | humanizeDuration }}"}
      - alert: RefloatBackupsFailing
        expr: max by (schedule) (last_over_time(refloat_backup_failing[5m])) == 1
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Schedule {{ $labels.schedule }} keeps failing; 'refloat backup schedule list' says why"}
      - alert: RefloatCertificateExpiresSoon
        expr: refloat_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days"}
      - alert: RefloatCredentialsNotTakenUp
        expr: refloat_credentials_trouble > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot take up a part of its credentials: {{ $labels.part }}"}
      - alert: RefloatAccessDenied
        expr: increase(refloat_access_denied_total[10m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Somebody keeps asking {{ $labels.instance }} for what its role or grants forbid"}
