# Prometheus alert rules for the jobs of prometheus.yaml. docs/operating/runbook.md says what to do about each alert.
groups:
  # These follow the problems of "cellindex status". The label "subject" names the cell, node, rack, zone, account or host.
  - name: cellindex-region
    interval: 5s
    rules:
      # A node that is cut off sees every cell as down, so only those that reach the most nodes count.
      - record: cellindex:problem
        expr: |
          max without (instance) (
            cellindex_region_problem and on (job, instance) (
              cellindex_region_reachable_nodes
                == ignoring (instance) group_left () max without (instance) (cellindex_region_reachable_nodes)))
      - alert: CellindexRegionNotObserved
        expr: absent(cellindex_region_health)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No target of the job cellindex-region answers, so the state of the region is unknown."
      - alert: CellindexCellUnavailable
        expr: cellindex:problem{code=~"cell_unavailable|span_disputed"}
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Calls to buckets of {{ $labels.subject }} fail."
      - alert: CellindexCellRefusesWrites
        expr: cellindex:problem{code="cell_refuses_writes"}
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.subject }} refuses writes, because its majority depends on a full disk."
      - alert: CellindexCallsFailing
        expr: cellindex:problem{code="calls_failing"}
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Over 1% of the calls to {{ $labels.subject }} fail."
      - alert: CellindexCallsSlow
        expr: cellindex:problem{code="calls_slow"}
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The median GET or PUT of {{ $labels.subject }} takes over 100 ms."
      - alert: CellindexAccountOverloading
        expr: cellindex:problem{code="account_overloading"}
        for: 5s
        labels: {severity: ticket}
        annotations:
          summary: "Account {{ $labels.subject }} overloads a cell, and its calls are refused."
      - alert: CellindexBucketExceedsCell
        expr: cellindex:problem{code="bucket_exceeds_cell"}
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Bucket {{ $labels.subject }} exceeds the limits of a cell, and is not being split."
      - alert: CellindexUnreachableByClients
        expr: cellindex:problem{code=~"rack_unreachable_by_clients|node_unreachable_by_clients"}
        for: 0s
        labels: {severity: ticket}
        annotations:
          summary: "Clients cannot reach {{ $labels.subject }}, although other nodes can."
      - alert: CellindexClientCannotReachNodes
        expr: cellindex:problem{code="client_cannot_reach_nodes"}
        for: 15s
        labels: {severity: ticket}
        annotations:
          summary: "A client on {{ $labels.subject }} gets no answer from nodes that no other client host reports."
      - alert: CellindexAddressMismatch
        expr: cellindex:problem{code="node_address_mismatch"}
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.subject }} advertises an address that the region has not accepted."
      - alert: CellindexNodeSlow
        expr: cellindex:problem{code="node_slow"}
        for: 10s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.subject }} is much slower than its peers."
      - alert: CellindexDiskFull
        expr: cellindex:problem{code="disk_full"}
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.subject }} has less free space than its disk reserve."
      - alert: CellindexDiskFailed
        expr: cellindex:problem{code="disk_failed"}
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.subject }} cannot write to its disk."
      - alert: CellindexBackupLagging
        expr: cellindex:problem{code="backup_lagging"}
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The backup of {{ $labels.subject }} is over a minute behind."
      - alert: CellindexBackupBroken
        expr: cellindex:problem{code=~"backup_(damaged|diverged|failing)|restore_unfinished"}
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.subject }} reports {{ $labels.code }}, so a restore may fail."
      - alert: CellindexZoneDown
        expr: cellindex:problem{code="zone_unreachable"}
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node of {{ $labels.subject }} answers, so one more failure can stop a cell."
      - alert: CellindexZoneFailureWouldStopCells
        expr: max without (instance) (cellindex_region_worst_zone_failure_accounts_ratio and cellindex_region_zones > 1) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The loss of one zone would affect {{ $value | humanizePercentage }} of the accounts."
      - alert: CellindexMajorityInOneDomain
        expr: cellindex:problem{code=~"(zone|rack)_holds_majority"}
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.subject }} still holds the majority of a cell."
      - alert: CellindexZonesIncomplete
        expr: min without (instance) (cellindex_region_nodes_without_zone) > 0
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: "The zones are not in effect, because {{ $value }} nodes have none."
      - alert: CellindexLocationRefused
        expr: cellindex:problem{code="node_location_refused"}
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.subject }} runs with a rack or zone that the region has not accepted."
      - alert: CellindexRackDown
        expr: cellindex:problem{code="rack_unreachable"}
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "No node of {{ $labels.subject }} answers."
      - alert: CellindexNodeDown
        expr: cellindex:problem{code="node_unreachable"}
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.subject }} does not answer."
      - alert: CellindexControlCellUnavailable
        expr: cellindex:problem{code="control_unavailable"}
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The control cell has no leader. Calls succeed, but repairs and garbage wait."

  - name: cellindex-processes
    rules:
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
      - alert: CellindexSlowDisk
        expr: sum by (instance) (rate(cellindex_replica_log_sync_seconds_total[5m])) / sum by (instance) (rate(cellindex_replica_log_syncs_total[5m])) > 0.02
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Log syncs on {{ $labels.instance }} take over 20 ms on average."
      - alert: CellindexGarbageNotCollected
        expr: cellindex_cell_oldest_garbage_age_seconds - cellindex_cell_garbage_delay_seconds > 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.cell }} holds garbage records that have been due for over a day."
      - alert: CellindexReplicaArchived
        expr: cellindex_node_archived_replicas > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has archived a replica, which may hold writes that its cell has lost."
      - alert: CellindexCertificateExpiring
        expr: cellindex_node_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
      - alert: CellindexAuthorityExpiring
        expr: min(cellindex_authority_expiry_timestamp_seconds) - time() < 90 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The certificate authority expires within 90 days, which would stop every cell at once."
