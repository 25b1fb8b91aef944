# Run by "make check-alerts".
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      # cell-001 has a leader, cell-002 has none, and every node of cell-003 is down.
      - {series: 'up{job="cellindex", instance="a"}', values: 1x20}
      - {series: 'up{job="cellindex", instance="b"}', values: 1 0x19}
      - {series: 'cellindex_replica_running{job="cellindex", instance="a", cell="cell-001"}', values: 1x20}
      - {series: 'cellindex_replica_leading{job="cellindex", instance="a", cell="cell-001"}', values: 1x20}
      - {series: 'cellindex_replica_running{job="cellindex", instance="a", cell="cell-002"}', values: 1x20}
      - {series: 'cellindex_replica_leading{job="cellindex", instance="a", cell="cell-002"}', values: 0x20}
      - {series: 'cellindex_replica_running{job="cellindex", instance="b", cell="cell-003"}', values: 1 stale}
      - {series: 'cellindex_replica_leading{job="cellindex", instance="b", cell="cell-003"}', values: 1 stale}
    alert_rule_test:
      - eval_time: 15m
        alertname: CellindexCellUnavailable
        exp_alerts:
          - exp_labels: {severity: page, job: cellindex, cell: cell-002}
            exp_annotations: {summary: "cell-002 has no leader, so calls to its buckets fail."}
          - exp_labels: {severity: page, job: cellindex, cell: cell-003}
            exp_annotations: {summary: "cell-003 has no leader, so calls to its buckets fail."}
