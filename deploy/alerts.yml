# Prometheus alert rules for one cluster, scraped as the job "payledger". docs/operating/runbook.md says what to do about each.
# Scrape every 30 s or more often, since some rules take rates over two minutes.
# A node's series vanish when it cannot be scraped, or is no longer a target. So an alert whose cause outlives its node goes by the
# last value for a day, and two others count the nodes and shards of which nothing is seen.
groups:
  - name: payledger
    rules:
      - alert: PayledgerNodeDown
        expr: up{job="payledger"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/operating/runbook.md#a-node-is-down

      - alert: PayledgerNodeUnseen
        expr: max(payledger_cluster_nodes) - count(up{job="payledger"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} of the cluster's nodes are not among the targets that are scraped"
          runbook: docs/operating/runbook.md#a-node-is-down

      - alert: PayledgerClusterDown
        expr: absent(up{job="payledger"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node answers
          runbook: docs/operating/runbook.md#lost-quorum

      - alert: PayledgerShardWithoutLeader
        expr: >
          group by (shard) (last_over_time(payledger_replica_leading[1h]))
          unless max by (shard) (max_over_time(payledger_replica_leading[30s]) or payledger_replica_leading) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader, so its payments wait"
          runbook: docs/operating/runbook.md#lost-quorum

      - alert: PayledgerShardUnseen
        expr: >
          max(payledger_cluster_shards)
          - (count(group by (shard) (last_over_time(payledger_replica_leading[50m]))) or vector(0)) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no replica on a node that answers"
          runbook: docs/operating/runbook.md#lost-quorum

      - alert: PayledgerReplicaBehind
        expr: payledger_replica_caught_up == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} on {{ $labels.instance }} neither leads nor follows"
          runbook: docs/operating/runbook.md#lost-disk

      - alert: PayledgerRequestsUnanswered
        expr: >
          sum(rate(payledger_payments_total{outcome="unknown"}[2m])) > 0.01 * sum(rate(payledger_payments_total[2m]))
          or sum(rate(payledger_http_requests_total{status=~"429|5..", route!="GET /health"}[2m]))
          > 0.01 * sum(rate(payledger_http_requests_total[2m]))
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of requests are told to retry
          runbook: docs/operating/runbook.md#slow-or-overloaded

      - alert: PayledgerSlowPayments
        expr: payledger_payments_latency_seconds{quantile="0.99"} > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Payments on {{ $labels.instance }} take {{ $value | humanizeDuration }} at p99"
          runbook: docs/operating/runbook.md#slow-or-overloaded

      - alert: PayledgerDiskFilling
        expr: >
          disk_free_bytes{job="payledger"} < 0.2 * disk_total_bytes{job="payledger"}
          or predict_linear(disk_free_bytes{job="payledger"}[1d], 7 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 80% full, or will be full within a week"
          runbook: docs/operating/runbook.md#full-disk

      - alert: PayledgerDiskFull
        expr: >
          disk_free_bytes{job="payledger"} < 0.05 * disk_total_bytes{job="payledger"}
          or (last_over_time(disk_free_bytes{job="payledger"}[1d]) < 0.05 * last_over_time(disk_total_bytes{job="payledger"}[1d]))
          unless on (job, instance) up == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 95% full"
          runbook: docs/operating/runbook.md#full-disk

      - alert: PayledgerExceptionsOpen
        expr: max_over_time(sum by (kind) (payledger_exceptions_open)[5m:]) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} exceptions of kind {{ $labels.kind }} are open"
          runbook: docs/operating/runbook.md#exceptions

      - alert: PayledgerStripeKeyForbidden
        expr: sum(increase(payledger_stripe_forbidden_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Stripe's events are refused, since its API key lacks a permission"
          runbook: docs/using/stripe.md#setting-it-up

      - alert: PayledgerHealingBehind
        expr: max(payledger_healing_behind_seconds) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The processor's event list is unread for {{ $value | humanizeDuration }}"
          runbook: docs/operating/runbook.md#exceptions

      - alert: PayledgerAuditFinding
        expr: >
          payledger_audit_findings > 0
          or (last_over_time(payledger_audit_findings[1d]) > 0)
          unless on (job, instance) up == 1
        labels: {severity: critical}
        annotations:
          summary: "The audit found something wrong on {{ $labels.instance }}"
          runbook: docs/operating/runbook.md#audit-finding

      - alert: PayledgerAuditBehind
        expr: payledger_audit_lag_seconds > 60
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The audit on {{ $labels.instance }} is {{ $value | humanizeDuration }} behind"
          runbook: docs/operating/runbook.md#slow-or-overloaded

      - alert: PayledgerArchiveBehind
        expr: max(payledger_archive_lag_seconds) > 10
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The archive lacks the last {{ $value | humanizeDuration }}"
          runbook: docs/operating/runbook.md#the-archive-is-behind

      - alert: PayledgerArchiveNeedsCare
        expr: payledger_archive_problems > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a problem with the archive, which `payledger status` names"
          runbook: docs/operating/runbook.md#the-archive-is-behind

      - alert: PayledgerCertificateExpiring
        expr: >
          payledger_certificate_remaining_seconds < 21 * 86400
          or (last_over_time(payledger_certificate_remaining_seconds[1d]) < 21 * 86400)
          unless on (job, instance) up == 1
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has {{ $value | humanizeDuration }} left"
          runbook: docs/operating/runbook.md#expiring-certificates

      - alert: PayledgerWrongClock
        expr: >
          payledger_clock_jump_seconds != 0 or payledger_ledger_time_lag_seconds > 0
          or (last_over_time(payledger_clock_jump_seconds[1d]) != 0 or last_over_time(payledger_ledger_time_lag_seconds[1d]) > 0)
          unless on (job, instance) up == 1
        labels: {severity: critical}
        annotations:
          summary: "Ledger time does not follow the clock of {{ $labels.instance }}"
          runbook: docs/operating/runbook.md#wrong-clocks

      - alert: PayledgerAwaitsOperator
        expr: sum by (job, command) (payledger_shards_awaiting) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some requests may wait until you run `payledger cluster {{ $labels.command }}`"
          runbook: docs/operating/runbook.md#the-ledger-waits-for-you
