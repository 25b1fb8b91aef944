# Prometheus alert rules for nodes that are scraped as the job "cellindex".
# docs/runbook.md says what to do about each alert.
groups:
  - name: cellindex
    rules:
      # The first term remembers a cell whose nodes are all down and so report nothing.
      - alert: CellindexCellUnavailable
        expr: |
          max by (job, cell) (
            (last_over_time(cellindex_replica_running{cell!="control"}[1h]) and on (job, instance) up == 0)
            or cellindex_replica_running{cell!="control"}
          ) unless on (job, cell) cellindex_replica_leading == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.cell }} has no leader, so calls to its buckets fail."
      - alert: CellindexControlCellUnavailable
        expr: absent(cellindex_replica_leading{cell="control"} == 1)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The control cell has no leader. Calls succeed, but nothing is repaired."
      - alert: CellindexNodeDown
        expr: up{job="cellindex"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: CellindexReplicaNotRunning
        expr: cellindex_replica_running == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The replica of {{ $labels.cell }} on {{ $labels.instance }} is not running."
      - alert: CellindexReplicaDiverged
        expr: increase(cellindex_replica_divergences_total[1h]) > 0
        for: 0m
        labels: {severity: ticket}
        annotations:
          summary: "A scrub of {{ $labels.cell }} found replicas with different content."
      - alert: CellindexDiskFilling
        expr: cellindex_node_disk_available_bytes / cellindex_node_disk_size_bytes < 0.2
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has less than 20% of its disk free."
      - alert: CellindexDiskFull
        expr: cellindex_node_disk_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has less free space than its disk reserve."
      - alert: CellindexSlowDisk
        expr: sum by (instance) (rate(cellindex_replica_log_sync_seconds_total[5m])) / sum by (instance) (rate(cellindex_replica_log_syncs_total[5m])) > 0.02
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Log syncs on {{ $labels.instance }} take over 20 ms on average."
      - alert: CellindexOverloaded
        expr: rate(cellindex_cell_refused_calls_total[5m]) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.cell }} refuses calls because of overload."
      - alert: CellindexGarbageNotCollected
        expr: cellindex_cell_oldest_garbage_age_seconds > 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.cell }} holds garbage records that are over a day old."
      - alert: CellindexCertificateExpiring
        expr: cellindex_node_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
