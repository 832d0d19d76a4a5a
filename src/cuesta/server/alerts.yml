# Prometheus alert rules. They expect a scrape job named "cuesta" with every backend node as a target.
groups:
  - name: cuesta
    rules:
      - alert: CuestaNodeDown
        expr: up{job="cuesta"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is down. The other nodes, if any, have taken over its ranches."

      - alert: CuestaPeerUnreachable
        expr: cuesta_peer_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $labels.peer }}. If both run, airtime is wasted."

      - alert: CuestaStoreUnavailable
        expr: cuesta_store_available == 0
        for: 1m  # A failover takes less.
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no database, and refuses edits and acknowledgements."

      # Also fires after a cold start, when no node has opened its port.
      - alert: CuestaWritesStopped
        expr: absent(cuesta_store_available == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: >-
            No node can save anything. Start all three machines. If one cannot be started,
            run `cuesta deploy resume` on another.

      - alert: CuestaClockSkew
        expr: cuesta_clock_valid == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses requests, because the hosts' clocks disagree. Check NTP."

      - alert: CuestaStoreDiskFull
        expr: max(cuesta_store_disk_full) == 1
        labels: {severity: critical}
        annotations:
          summary: The database's disk is full, so edits and acknowledgements are refused.

      - alert: CuestaTaskFailing
        expr: rate(cuesta_task_failures_total[2m]) > 0
        for: 5m  # A failover makes every task fail for less.
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.task }} keeps failing on {{ $labels.instance }}. The log event task_failed has the cause."

      - alert: CuestaApiFailing
        expr: sum(rate(cuesta_api_responses_total{status=~"5.."}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: API requests keep failing. See the log events request_failed and api_store_unavailable.

      - alert: CuestaFileDescriptorsLow
        expr: process_open_fds{job="cuesta"} > 0.8 * process_max_fds
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used 80% of its file descriptors."

      - alert: CuestaStandbyMissing
        expr: max(cuesta_store_streaming_standbys) < 2
        for: 5m  # A restart or a failover takes less.
        labels: {severity: critical}
        annotations:
          summary: Fewer than two database standbys are streaming. One more failure stops writes.

      - alert: CuestaWalArchiveStale
        expr: min(cuesta_backup_age_seconds{kind="wal"}) > 60
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: WAL is not reaching the archive. The loss of all disks would lose the edits since then.

      - alert: CuestaBackupStale
        expr: min(cuesta_backup_age_seconds{kind="base"}) > 86400
        for: 2h  # A backup starts when the previous one is a day old.
        labels: {severity: warning}
        annotations:
          summary: The archive has no recent base backup. See the log of cuesta-maintenance on the primary.

      - alert: CuestaNoWebhooks
        expr: sum(rate(cuesta_webhooks_total{outcome="handled"}[10m])) == 0 and sum(cuesta_owned_collars) > 0
        labels: {severity: critical}
        annotations:
          summary: No uplink has arrived for 10 minutes. Check the network server and its webhook.

      # A forwarded webhook is counted again by the node that receives it.
      - alert: CuestaWebhooksRefused
        expr: >
          sum by (outcome) (rate(cuesta_webhooks_total{outcome!~"handled|forwarded|ignored|unknown_collar"}[5m]))
          > 0.01 * scalar(sum(rate(cuesta_webhooks_total{outcome!="forwarded"}[5m])))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of webhooks are refused as {{ $labels.outcome }}."

      - alert: CuestaEnqueuesFailing
        expr: >
          sum(rate(cuesta_queue_updates_total{outcome="failed"}[5m]))
          > 0.05 * sum(rate(cuesta_queue_updates_total[5m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: More than 5% of enqueues fail. The log event queue_update_failed has the cause.

      - alert: CuestaEnqueuesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(cuesta_enqueue_duration_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of enqueues take over 100 ms, and can miss their receive window.

      - alert: CuestaNodeOverloaded
        expr: avg_over_time(cuesta_overloaded[5m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is overloaded, and reports are shed. Add a backend host."

      - alert: CuestaReceiptsRefused
        expr: sum by (outcome) (increase(cuesta_receipt_claims_total{outcome=~"invalid_tag|unknown_version"}[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Acknowledgements are refused as {{ $labels.outcome }}. See the log event receipt_refused."

      - alert: CuestaGatewayBacklog
        expr: max by (gateway) (cuesta_gateway_backlog_seconds > 3600 and cuesta_gateway_utilization_ratio > 0.8)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.gateway }} has over an hour of downlinks to send."

      - alert: CuestaGatewaySilent
        expr: time() - max by (gateway) (cuesta_gateway_last_seen_timestamp_seconds) > 1800 < 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.gateway }} has heard no collar for 30 minutes."
