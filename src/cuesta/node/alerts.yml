# Prometheus alert rules. They expect a scrape job named "cuesta" with every backend node as a target.
# Each `runbook` is relative to the repository. Prefix it with the address of your copy in Alertmanager.
groups:
  - name: cuesta
    rules:
      - alert: CuestaNodeDown
        expr: up{job="cuesta"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is down. The other nodes, if any, have taken over its ranches."
          runbook: docs/operator/runbooks.md#cuestanodedown

      - alert: CuestaPeerUnreachable
        expr: cuesta_peer_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $labels.peer }}. If both run, airtime is wasted."
          runbook: docs/operator/runbooks.md#cuestapeerunreachable

      - alert: CuestaStoreUnavailable
        expr: cuesta_store_available == 0
        for: 1m  # A failover takes less.
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to the database, and refuses edits and acknowledgements."
          runbook: docs/operator/runbooks.md#cuestastoreunavailable

      # Also fires after a cold start, when no node has opened its port.
      - alert: CuestaWritesStopped
        expr: absent(cuesta_store_available == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: >-
            No node can save anything. Start all three machines. If one cannot be started,
            run `cuesta deploy resume` on another.
          runbook: docs/operator/runbooks.md#cuestawritesstopped

      - alert: CuestaClockSkew
        expr: cuesta_clock_valid == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses requests, because the hosts' clocks disagree. Check NTP."
          runbook: docs/operator/runbooks.md#cuestaclockskew

      - alert: CuestaStoreDiskFull
        expr: max(cuesta_store_disk_full) == 1
        labels: {severity: critical}
        annotations:
          summary: The database's disk is full, so edits and acknowledgements are refused.
          runbook: docs/operator/runbooks.md#cuestastorediskfull

      - alert: CuestaTaskFailing
        expr: rate(cuesta_task_failures_total[2m]) > 0
        for: 5m  # A failover makes every task fail for less.
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.task }} keeps failing on {{ $labels.instance }}. The log event task_failed has the cause."
          runbook: docs/operator/runbooks.md#cuestataskfailing

      - alert: CuestaApiFailing
        expr: sum(rate(cuesta_api_responses_total{status=~"5.."}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: API requests keep failing. See the log events request_failed, api_store_timeout and api_store_unavailable.
          runbook: docs/operator/runbooks.md#cuestaapifailing

      - alert: CuestaFileDescriptorsLow
        expr: process_open_fds{job="cuesta"} > 0.8 * process_max_fds
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used 80% of its file descriptors."
          runbook: docs/operator/runbooks.md#cuestafiledescriptorslow

      - alert: CuestaStandbyMissing
        expr: max(cuesta_store_streaming_standbys) < 2
        for: 5m  # A restart or a failover takes less.
        labels: {severity: critical}
        annotations:
          summary: Fewer than two database standbys are streaming. One more failure stops writes.
          runbook: docs/operator/runbooks.md#cuestastandbymissing

      - alert: CuestaEtcdDegraded
        expr: max(cuesta_store_healthy_etcd_members) < 3
        for: 5m  # A restart takes less.
        labels: {severity: critical}
        annotations:
          summary: Fewer than three etcd members report that they are healthy. One more failure can stop writes.
          runbook: docs/operator/runbooks.md#cuestaetcddegraded

      - alert: CuestaStoreDiskLow
        expr: min(cuesta_store_disk_free_ratio) < 0.1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A database disk is over 90% full. A node without space leaves the cluster.
          runbook: docs/operator/runbooks.md#cuestastoredisklow

      - alert: CuestaWalArchiveStale
        expr: min(cuesta_backup_age_seconds{kind="wal"}) > 60
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: WAL is not reaching the archive. The loss of all disks would lose the edits since then.
          runbook: docs/operator/runbooks.md#cuestawalarchivestale

      - alert: CuestaBackupStale
        expr: min(cuesta_backup_age_seconds{kind="base"}) > 86400
        for: 2h  # A backup starts when the previous one is a day old.
        labels: {severity: warning}
        annotations:
          summary: The archive has no recent base backup. See the log of cuesta-maintenance on the primary.
          runbook: docs/operator/runbooks.md#cuestabackupstale

      - alert: CuestaNoWebhooks
        expr: sum(rate(cuesta_webhooks_total{outcome="handled"}[10m])) == 0 and sum(cuesta_owned_collars) > 0
        labels: {severity: critical}
        annotations:
          summary: No uplink has arrived for 10 minutes. Check the network server and its webhook.
          runbook: docs/operator/runbooks.md#cuestanowebhooks

      # A forwarded webhook is counted again by the node that receives it.
      - alert: CuestaWebhooksRefused
        expr: >
          sum by (outcome) (rate(cuesta_webhooks_total{outcome!~"handled|forwarded|ignored|unknown_collar"}[5m]))
          > 0.01 * scalar(sum(rate(cuesta_webhooks_total{outcome!="forwarded"}[5m])))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of webhooks are refused as {{ $labels.outcome }}."
          runbook: docs/operator/runbooks.md#cuestawebhooksrefused

      - alert: CuestaEnqueuesFailing
        expr: >
          sum(rate(cuesta_queue_updates_total{outcome="failed"}[5m]))
          > 0.05 * sum(rate(cuesta_queue_updates_total[5m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: More than 5% of enqueues fail. The log event queue_update_failed has the cause.
          runbook: docs/operator/runbooks.md#cuestaenqueuesfailing

      - alert: CuestaEnqueuesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(cuesta_enqueue_duration_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of enqueues take over 100 ms, and can miss their receive window.
          runbook: docs/operator/runbooks.md#cuestaenqueuesslow

      - alert: CuestaNodeOverloaded
        expr: avg_over_time(cuesta_overloaded[5m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is overloaded, and reports are shed. Add a backend host."
          runbook: docs/operator/runbooks.md#cuestanodeoverloaded

      - alert: CuestaReceiptsRefused
        expr: sum by (outcome) (increase(cuesta_receipt_claims_total{outcome=~"invalid_tag|unknown_version"}[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Acknowledgements are refused as {{ $labels.outcome }}. See the log event receipt_refused."
          runbook: docs/operator/runbooks.md#cuestareceiptsrefused

      - alert: CuestaGatewayBacklog
        expr: max by (gateway) (cuesta_gateway_backlog_seconds > 3600 and cuesta_gateway_utilization_ratio > 0.8)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.gateway }} has over an hour of downlinks to send."
          runbook: docs/operator/runbooks.md#cuestagatewaybacklog

      - alert: CuestaGatewaySilent
        expr: time() - max by (gateway) (cuesta_gateway_last_seen_timestamp_seconds) > 1800 < 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.gateway }} has heard no collar for 30 minutes."
          runbook: docs/operator/runbooks.md#cuestagatewaysilent

      - alert: CuestaGroupFramesRefused
        expr: >
          sum(rate(cuesta_group_frames_total{outcome="refused"}[5m]))
          > 0.2 * sum(rate(cuesta_group_frames_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 20% of group frames are refused, so moves take longer.
          runbook: docs/operator/runbooks.md#cuestagroupframesrefused

  # A ranch that has moved has no sample until its new owner checks it. `last_over_time` bridges that gap.
  - name: cuesta-ranches
    rules:
      - alert: CuestaManyAnimalsEscaped
        expr: max by (ranch) (last_over_time(cuesta_escaped_animals[3m])) >= 5
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.ranch }}: {{ $value }} animals are outside their fence."
          runbook: docs/operator/runbooks.md#cuestamanyanimalsescaped

      - alert: CuestaAnimalsEscaped
        expr: max by (ranch) (last_over_time(cuesta_escaped_animals[3m])) > 0
        for: 30m  # The farmer is notified at once.
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.ranch }}: animals have been outside their fence for 30 minutes ({{ $value }} now)."
          runbook: docs/operator/runbooks.md#cuestaanimalsescaped

      - alert: CuestaAnimalsUnfenced
        expr: max by (ranch) (last_over_time(cuesta_unfenced_animals[3m])) > 0
        for: 30m  # Without a handover, animals walk to their new paddock unfenced.
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.ranch }}: animals have been unfenced for 30 minutes ({{ $value }} now)."
          runbook: docs/operator/runbooks.md#cuestaanimalsunfenced

      - alert: CuestaHerdsDelayed
        expr: max by (ranch) (last_over_time(cuesta_delayed_herds[3m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.ranch }}: the moves of {{ $value }} herds will take over an hour."
          runbook: docs/operator/runbooks.md#cuestaherdsdelayed

      - alert: CuestaAnimalsOverdue
        expr: max by (ranch) (last_over_time(cuesta_overdue_animals[3m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.ranch }}: {{ $value }} collars have not confirmed their fence within an hour."
          runbook: docs/operator/runbooks.md#cuestaanimalsoverdue

      - alert: CuestaNotificationsFailing
        expr: max by (ranch) (last_over_time(cuesta_failing_recipients[3m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.ranch }}: {{ $value }} recipients are not receiving alerts."
          runbook: docs/operator/runbooks.md#cuestanotificationsfailing

      - alert: CuestaNotificationsSuspended
        expr: max by (ranch) (last_over_time(cuesta_suspended_destinations[3m])) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.ranch }}: a restore has suspended {{ $value }} notification destinations."
          runbook: docs/operator/runbooks.md#cuestanotificationssuspended
