# Run by "make check-alerts".
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      # Only cell-002 is down. b is cut off from the other nodes, so it also reports cell-001.
      - {series: 'cellindex_region_reachable_nodes{job="region", instance="a"}', values: 8x5}
      - {series: 'cellindex_region_reachable_nodes{job="region", instance="b"}', values: 1x5}
      - {series: 'cellindex_region_problem{job="region", instance="a", code="cell_unavailable", subject="cell-002"}', values: 1x5}
      - {series: 'cellindex_region_problem{job="region", instance="b", code="cell_unavailable", subject="cell-001"}', values: 1x5}
      - {series: 'cellindex_region_problem{job="region", instance="b", code="cell_unavailable", subject="cell-002"}', values: 1x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: CellindexCellUnavailable
        exp_alerts:
          - exp_labels: {severity: page, job: region, code: cell_unavailable, subject: cell-002}
            exp_annotations: {summary: "Calls to buckets of cell-002 fail."}
  - interval: 1m
    input_series:
      - {series: 'cellindex_region_reachable_nodes{job="region", instance="a"}', values: 8x5}
      - {series: 'cellindex_region_problem{job="region", instance="a", code="backup_damaged", subject="cell-002"}', values: 1x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: CellindexBackupBroken
        exp_alerts:
          - exp_labels: {severity: ticket, job: region, code: backup_damaged, subject: cell-002}
            exp_annotations: {summary: "cell-002 reports backup_damaged, so a restore may fail."}
  - interval: 1m
    input_series:
      - {series: 'cellindex_region_zones{job="region", instance="a"}', values: 3x70}
      - {series: 'cellindex_region_worst_zone_failure_accounts_ratio{job="region", instance="a"}', values: 0.47x70}
      - {series: 'cellindex_region_zones{job="single-zone", instance="a"}', values: 1x70}
      - {series: 'cellindex_region_worst_zone_failure_accounts_ratio{job="single-zone", instance="a"}', values: 1x70}
    alert_rule_test:
      - eval_time: 65m
        alertname: CellindexZoneFailureWouldStopCells
        exp_alerts:
          - exp_labels: {severity: ticket, job: region}
            exp_annotations: {summary: "The loss of one zone would affect 47% of the accounts."}
