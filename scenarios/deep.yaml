# Nodes like those of the full region: 20 replicas, and 3.5 times more data than memory.
# Data nodes: 48 with 1 core, 4 GiB of memory and 25 GiB of disk, in 12 racks.
cells: 320
objects: 2_400_000_000
rate: 24_000
clients: 384
start_delay: 20s
# With the default of one hour, the garbage collector would find no record.
init_flags: [--garbage-grace-period=1m]

scenarios:
  - name: import
    steps:
      # The target is 100,000 objects per second and core.
      - {do: create, timeout: 1h, checks: [{measure: seconds, target: 500}]}

  - name: floor
    steps: &floor [{do: floor, duration: 10s}]

  - name: steady
    steps:
      - &steady
        do: load
        duration: 1800s
        collect_garbage: true
        checks:
          - &no_failure {measure: failed_calls, required: 0}
          - {measure: peak_memory_mib, required: 2048}
          - {measure: get_p99_floor_ratio, target: 2.5}
          - {measure: put_p99_floor_ratio, target: 2.5}
          - {measure: p99_drift_ratio, target: 1.05}
          - {measure: disk_bytes_per_object, target: 100}

  - name: uniform-keys
    steps: [{<<: *steady, workload: ../examples/workloads/uniform-keys.yaml}]

  - name: floor-after
    steps: *floor

  - name: cold-failover
    steps:
      - do: load
        duration: 30s
        watch: standard-0/bucket-0
        during: [{do: kill, nodes: "leader:standard-0/bucket-0", at: 10s, duration: 15s, checks: [{measure: p99_ms}]}]
        checks: [*no_failure]

  - name: scrub
    steps:
      - do: load
        duration: 20s
        during:
          - do: command
            arguments: cell scrub cell-007
            at: 15s
            checks: [{measure: seconds}, &undisturbed {measure: other_p99_ratio, target: 1.5}]

  - name: power-loss
    steps:
      - do: load
        duration: 20s
        during: [{do: power-loss, nodes: all, at: 10s, checks: [{measure: recovery_seconds, required: 90, target: 10}]}]

  - name: power-loss-slow-disks
    steps:
      - do: load
        duration: 20s
        during:
          # The fault hook limits each disk to 50 MiB/s and 500 IOPS.
          - {do: slow-disk, nodes: data, at: 1s, duration: 110s}
          - {do: power-loss, nodes: all, at: 15s, checks: [{measure: recovery_seconds, required: 90, target: 30}]}

  - name: node-repair
    steps:
      - do: load
        duration: 80s
        during:
          - {do: kill, nodes: "node:1", at: 15s}
          # The wait starts after the repair delay of one minute.
          - {do: wait-until-healthy, at: 75s, checks: [{measure: seconds, target: 120}, *undisturbed]}
        checks: [*no_failure]

  - name: rack-repair
    steps:
      - do: load
        duration: 80s
        during:
          - {do: kill, nodes: "rack:2", at: 15s}
          - {do: wait-until-healthy, at: 75s, checks: [{measure: seconds, target: 300}, *undisturbed]}
        checks: [*no_failure]
