# Eight replicas per disk, with backup to an S3 server.
# Data nodes: 48 with 4 cores, in 8 racks. The backup host stores one replica of everything.
cells: 128
objects: 200_000_000
rate: 300_000
clients: 384
start_delay: 10s

scenarios:
  - name: floor
    steps: &floor [{do: floor, duration: 10s}]

  # Every later scenario runs with the backup enabled.
  - name: first-snapshots
    steps:
      - do: load
        duration: 30s
        during:
          - do: command
            arguments: backup enable BACKUP_URL
            at: 15s
            checks: [{measure: seconds}, {measure: other_p99_ratio}]
        checks: [&no_failure {measure: failed_calls, required: 0}]

  - name: steady
    steps:
      - do: load
        duration: 60s
        checks:
          - *no_failure
          - {measure: get_p99_floor_ratio}
          - {measure: put_p99_floor_ratio}
          - &impairment {measure: impaired_account_seconds}

  - name: floor-after
    steps: *floor

  - name: rack-loss
    steps:
      - do: load
        duration: 30s
        during: [{do: pause, nodes: "rack:1", at: 10s, duration: 15s, checks: [{measure: p99_ms}]}]
        checks: [*no_failure, *impairment]

  - name: zone-loss
    steps:
      - do: load
        duration: 90s
        during:
          - {do: pause, nodes: "zone:1", at: 10s, duration: 15s, checks: [{measure: p99_ms}]}
          - {do: kill, nodes: "zone:2", at: 60s, duration: 15s, checks: [{measure: p99_ms}]}
        checks: [*no_failure, *impairment]

  - name: zone-partition
    steps:
      - do: load
        duration: 30s
        during: [{do: partition, nodes: "zone:3", at: 10s, duration: 15s, checks: [{measure: p99_ms}]}]
        checks: [*no_failure, *impairment]

  - name: rack-partition
    steps:
      - do: load
        duration: 30s
        during: [{do: partition, nodes: "rack:2", at: 10s, duration: 15s, checks: [{measure: p99_ms}]}]
        checks: [*no_failure, *impairment]

  - name: large-move
    steps:
      - do: load
        duration: 30s
        during:
          - do: preload
            at: 15s
            workload: &single ../examples/workloads/single-bucket.yaml
            objects: 50_000_000
            checks: [{measure: seconds}, &undisturbed {measure: other_p99_ratio, target: 1.5}]
      - do: load
        duration: 30s
        watch: single-0/bucket-0
        watched_traffic: {workload: *single, objects: 50_000_000, rate: 5_000}
        during:
          - do: command
            arguments: bucket move single-0/bucket-0
            at: 15s
            checks:
              - {measure: seconds, target: 60}
              - {measure: watched_max_ms, required: 5000, target: 100}
              - *undisturbed
        checks: [*no_failure]
      - {do: audit, workload: *single, objects: 50_000_000}

  - name: cell-restore
    steps:
      - do: load
        duration: 20s
        during:
          - {do: wipe, nodes: "cell:cell-007", at: 5s, duration: 1s}
          - do: command
            arguments: cell restore cell-007 --confirm
            at: 11s
            checks: [{measure: seconds, target: 60}, {measure: lost_write_seconds, target: 5}]
        checks: [{measure: other_failed_calls, required: 0}]
      - do: audit

  - name: power-loss
    steps:
      - do: load
        duration: 20s
        during:
          - &power_loss
            do: power-loss
            nodes: all
            at: 10s
            checks: [{measure: recovery_seconds, required: 90}, {measure: failing_seconds, target: 5}]

  - name: random-faults
    steps:
      - do: load
        duration: 305s
        watch: standard-0/bucket-0
        during:
          - {do: random-faults, at: 5s, duration: 300s, interval: 20s}
          - {<<: *power_loss, at: 305s}
      - do: audit

  - name: drain
    steps:
      - {do: command, arguments: maintenance begin --dry-run, nodes: "percent:30", exit_code: 3}
      - do: load
        duration: 30s
        during:
          - do: command
            arguments: node drain
            nodes: "percent:30"
            at: 15s
            checks: [{measure: seconds}, *undisturbed]
        checks: [*no_failure]
