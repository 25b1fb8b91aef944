# A quarter of dense, with its clients, its load per node and its hottest bucket.
# Data nodes: 12 with 4 cores, in 6 racks of 3 zones. With generators, about 100 cores.
cells: 32
objects: 50_000_000
workload: ../examples/workloads/quarter.yaml
rate: 75_000
clients: 384
start_delay: 8s

scenarios:
  - name: floor
    steps: &floor [{do: floor, duration: 10s}]

  - name: steady
    steps:
      - do: load
        duration: 60s
        checks:
          - {measure: failed_calls, required: 0}
          - {measure: get_p99_floor_ratio}
          - {measure: put_p99_floor_ratio}
          - {measure: impaired_account_seconds}

  - name: floor-after
    steps: *floor

  - name: rack-loss
    steps:
      - do: load
        duration: 30s
        during: [{do: pause, nodes: "rack:1", at: 10s, duration: 15s, checks: [{measure: p99_ms}]}]
        checks: [{measure: failed_calls, required: 0}, {measure: impaired_account_seconds}]

  - name: zone-loss
    steps:
      - do: load
        duration: 90s
        during:
          - {do: pause, nodes: "zone:1", at: 10s, duration: 15s, checks: [{measure: p99_ms}]}
          - {do: kill, nodes: "zone:2", at: 60s, duration: 15s, checks: [{measure: p99_ms}]}
        checks: [{measure: failed_calls, required: 0}, {measure: impaired_account_seconds}]

  - name: single-bucket
    steps:
      - {do: preload, workload: &single ../examples/workloads/single-bucket.yaml, objects: 3_000_000}
      - do: load
        duration: 30s
        workload: *single
        objects: 3_000_000
        rate: 100_000
        watch: single-0/bucket-0
        checks: [{measure: failed_calls, target: 0}]

  - name: upgrade
    steps:
      - {do: create, previous: true}
      - do: load
        duration: 80s
        previous: true
        during: [{do: rolling-restart, at: 3s, interval: 8s}]
        checks: [{measure: failed_calls, required: 0}]
      - do: audit
