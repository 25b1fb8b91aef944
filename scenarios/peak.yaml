# The full region's rate, and its largest and busiest bucket.
# Data nodes: 96 with 4 cores and 8 GiB of disk, in 12 racks of 3 zones. Generators: 64 with 4 cores.
# The backup host needs 20 GiB of disk.
cells: 512
objects: 200_000_000
rate: 1_200_000
clients: 384
start_delay: 20s

scenarios:
  - name: floor
    steps: &floor [{do: floor, duration: 10s}]

  - name: steady
    steps:
      # The hottest buckets split during the first load.
      - do: load
        duration: 30s
        checks: [{measure: failed_calls, target: 0}]
      - do: load
        duration: 60s
        checks:
          - &no_failure {measure: failed_calls, required: 0}
          - {measure: calls_per_second}
          - {measure: get_p99_floor_ratio, target: 1.5}
          - {measure: put_p99_floor_ratio, target: 1.5}
          - {measure: list_p99_ms}
          - &impairment {measure: impaired_account_seconds}
          - {measure: peak_memory_mib}

  - name: rack-loss
    steps:
      - do: load
        duration: 35s
        during:
          - do: kill
            nodes: "rack:1"
            at: 10s
            duration: 15s
            checks: &fault_latency [{measure: p99_ms}, {measure: p99_floor_ratio, target: 3}]
        checks: [*no_failure, {measure: calls_per_second}, *impairment]

  - name: zone-loss
    steps:
      - {do: floor, duration: 10s, rate: &half 600_000}
      - do: load
        duration: 35s
        rate: *half
        during: [{do: kill, nodes: "zone:2", at: 10s, duration: 15s, checks: *fault_latency}]
        checks: [*no_failure, {measure: calls_per_second}, *impairment]

  - name: floor-after
    steps: *floor

  - name: hot-bucket
    steps:
      - {do: preload, workload: &second ../examples/workloads/second-bucket.yaml, objects: &small 3_000_000}
      - do: load
        duration: 120s
        rate: &background 300_000
        watch: second-0/bucket-0
        watched_traffic: {workload: *second, objects: *small, rate: 640, final_rate: 200_000}
        checks:
          - {measure: failed_calls, target: 0}
          - {measure: watched_p99_ms}
          - {measure: watched_p99_ratio, target: 2}
          - {measure: watched_p99_ratio, from: 110s, target: 2}
      - {do: command, arguments: bucket partitions second-0/bucket-0}

  - name: large-move-preload
    steps: [{do: preload, workload: &single ../examples/workloads/single-bucket.yaml, objects: &large 50_000_000}]

  - name: large-move
    steps:
      - do: load
        duration: 20s
        rate: *background
        watch: single-0/bucket-0
        watched_traffic: {workload: *single, objects: *large, rate: 5_000}
        during:
          - do: command
            arguments: bucket move single-0/bucket-0
            at: 12s
            checks:
              - {measure: seconds, target: 30}
              - {measure: watched_max_ms, required: 5000, target: 100}
              - &undisturbed {measure: other_p99_ratio, target: 1.5}
        checks: [*no_failure]
      - {do: audit, workload: *single, objects: *large}

  - name: power-loss
    steps:
      - do: load
        duration: 20s
        rate: *background
        during:
          - do: power-loss
            nodes: all
            at: 10s
            checks: [{measure: recovery_seconds, required: 90, target: 10}, {measure: failing_seconds, target: 15}]
      - do: audit

  # The disks have no room for this bucket beside the earlier data, so it gets a new region.
  - name: large-bucket
    steps:
      - {do: create, workload: *second, objects: *small}
      - {do: preload, workload: &split ../examples/workloads/split-bucket.yaml, objects: &billion 1_000_000_000}
      - do: load
        duration: 60s
        workload: *second
        objects: *small
        rate: &compared 5_000
        watched_traffic: {workload: *split, objects: *billion, rate: *compared}
        checks:
          - {measure: failed_calls, target: 0}
          - {measure: watched_get_p99_ratio, target: 1.1}
          - {measure: watched_put_p99_ratio, target: 1.1}
          - {measure: watched_list_p99_ratio, target: 1.1}

  - name: large-bucket-audit
    steps: [{do: audit, workload: *split, objects: *billion, timeout: 2m, checks: [{measure: seconds}]}]

  - name: drain
    steps:
      - do: create
      - {do: command, arguments: backup enable BACKUP_URL, checks: [{measure: seconds}]}
      - do: load
        duration: 20s
        rate: *background
        during:
          - do: command
            arguments: node drain
            nodes: "percent:30"
            at: 12s
            checks: [{measure: seconds}, *undisturbed]
        checks: [*no_failure]
      - {do: command, arguments: backup status}
