# For `promtool test rules`. Prometheus marks a node's series as stale when a scrape fails, and no alert may end for that.
rule_files: [../../../../deploy/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a shard loses all its replicas
    interval: 10s
    input_series:
      - {series: 'up{job="payledger",instance="a"}', values: 1x9100}
      - {series: 'payledger_cluster_shards{instance="a"}', values: 2x9100}
      - {series: 'payledger_replica_leading{instance="a",shard="0"}', values: 1x9100}
      - {series: 'payledger_replica_leading{instance="b",shard="1"}', values: 1x60 stale}
    promql_expr_test:
      - {expr: &firing 'count by (alertname, shard) (ALERTS{alertstate="firing"})', eval_time: 9m, exp_samples: []}
      - expr: *firing
        eval_time: 12m
        exp_samples: [{labels: '{alertname="PayledgerShardWithoutLeader",shard="1"}', value: 1}]
      - expr: *firing
        eval_time: 25h
        exp_samples: [{labels: '{alertname="PayledgerShardUnseen"}', value: 1}]

  - name: a replica moves to another node
    interval: 10s
    input_series:
      - {series: 'up{job="payledger",instance="a"}', values: 1x200}
      - {series: 'payledger_cluster_shards{instance="a"}', values: 1x200}
      - {series: 'payledger_replica_leading{instance="a",shard="0"}', values: 0x60 1x140}
      - {series: 'payledger_replica_leading{instance="b",shard="0"}', values: 1x60 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 30m, exp_samples: []}

  - name: service discovery drops a dead node
    interval: 1m
    input_series:
      - {series: 'up{job="payledger",instance="a"}', values: 1x30}
      - {series: 'up{job="payledger",instance="b"}', values: 1x10 stale}
      - {series: 'payledger_cluster_nodes{instance="a"}', values: 2x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - {expr: *firing, eval_time: 30m, exp_samples: [{labels: '{alertname="PayledgerNodeUnseen"}', value: 1}]}

  - name: a node goes down with its alerts, and comes back mended
    interval: 1m
    input_series:
      - {series: 'up{job="payledger",instance="a"}', values: 1x200}
      - {series: 'up{job="payledger",instance="b"}', values: 1x10 0x120 1x60}
      - {series: 'disk_free_bytes{job="payledger",instance="b"}', values: 1x10 stale _x120 90x60}
      - {series: 'disk_total_bytes{job="payledger",instance="b"}', values: 100x10 stale _x120 100x60}
      - {series: 'payledger_audit_findings{job="payledger",instance="b"}', values: 1x10 stale _x120 0x60}
      - {series: 'payledger_certificate_remaining_seconds{job="payledger",instance="b"}', values: 5x10 stale _x120 9000000x60}
      - {series: 'payledger_clock_jump_seconds{job="payledger",instance="b"}', values: 9x10 stale _x120 0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="PayledgerNodeDown"}', value: 1}
          - {labels: '{alertname="PayledgerDiskFull"}', value: 1}
          - {labels: '{alertname="PayledgerAuditFinding"}', value: 1}
          - {labels: '{alertname="PayledgerCertificateExpiring"}', value: 1}
          - {labels: '{alertname="PayledgerWrongClock"}', value: 1}
      - {expr: *firing, eval_time: 140m, exp_samples: []}

  - name: a shard waits for an operator
    interval: 1m
    input_series:
      - {series: 'up{job="payledger",instance="a"}', values: 1x20}
      - {series: 'payledger_shards_awaiting{job="payledger",instance="a",command="advance-time"}', values: 1x10 0x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: [{labels: '{alertname="PayledgerAwaitsOperator"}', value: 1}]}
      - {expr: *firing, eval_time: 15m, exp_samples: []}

  - name: an election leaves the exceptions uncounted for a moment
    interval: 1m
    input_series:
      - {series: 'up{job="payledger",instance="a"}', values: 1x70}
      - {series: 'payledger_exceptions_open{instance="a",kind="unmatched"}', values: 0x42 1x28}
      - {series: 'payledger_exceptions_open{instance="b",kind="unmatched"}', values: 1x40 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 65m, exp_samples: [{labels: '{alertname="PayledgerExceptionsOpen"}', value: 1}]}

  - name: the archive stays behind while its shard changes leaders
    interval: 1m
    input_series:
      - {series: 'up{job="payledger",instance="a"}', values: 1x20}
      - {series: 'payledger_archive_lag_seconds{instance="a"}', values: 4 4 60 120 0x16}
      - {series: 'payledger_archive_lag_seconds{instance="b"}', values: 0x3 30 90 150 4x13}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: [{labels: '{alertname="PayledgerArchiveBehind"}', value: 1}]}
      - {expr: *firing, eval_time: 10m, exp_samples: []}

  - name: a node that leads nothing has lost the archive's mount
    interval: 1m
    input_series:
      - {series: 'up{job="payledger",instance="a"}', values: 1x20}
      - {series: 'payledger_archive_problems{instance="a"}', values: 0 1x5 0x13}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: [{labels: '{alertname="PayledgerArchiveNeedsCare"}', value: 1}]}
      - {expr: *firing, eval_time: 10m, exp_samples: []}

  - name: a pod with alerts leaves service discovery, and comes back mended
    interval: 1m
    input_series:
      - {series: 'up{job="payledger",instance="a"}', values: 1x200}
      - {series: 'up{job="payledger",instance="b"}', values: 1x10 stale _x120 1x60}
      - {series: 'disk_free_bytes{job="payledger",instance="b"}', values: 1x10 stale _x120 90x60}
      - {series: 'disk_total_bytes{job="payledger",instance="b"}', values: 100x10 stale _x120 100x60}
      - {series: 'payledger_audit_findings{job="payledger",instance="b"}', values: 1x10 stale _x120 0x60}
      - {series: 'payledger_certificate_remaining_seconds{job="payledger",instance="b"}', values: 5x10 stale _x120 9000000x60}
      - {series: 'payledger_clock_jump_seconds{job="payledger",instance="b"}', values: 9x10 stale _x120 0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="PayledgerDiskFull"}', value: 1}
          - {labels: '{alertname="PayledgerAuditFinding"}', value: 1}
          - {labels: '{alertname="PayledgerCertificateExpiring"}', value: 1}
          - {labels: '{alertname="PayledgerWrongClock"}', value: 1}
      - {expr: *firing, eval_time: 140m, exp_samples: []}

  - name: a healthy shard is scraped once a minute, 50 s before each evaluation
    interval: 10s
    input_series:
      - {series: 'up{job="payledger",instance="a"}', values: 1x30}
      - {series: 'payledger_replica_leading{instance="a",shard="0"}', values: _ 1 _x5 1 _x5 1 _x5 1 _x5 1}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
