# A hot bucket on small machines.
# Data nodes: 48 with 1 core and 3 with 4 cores, in 12 racks. Generators: 8 with 3 cores.
cells: 224
objects: 200_000_000
workload: ../examples/workloads/skewed.yaml
rate: 20_000
clients: 384

# A hot bucket changes the placement, so each scenario that needs its first seconds creates a region.
scenarios:
  - name: no-hot-bucket
    steps:
      - do: load
        duration: 60s
        workload: ../examples/workloads/flat.yaml
        checks: [{measure: failed_calls, required: 0}, {measure: proxied_calls, required: 0}]
      - {do: command, arguments: move list, checks: [{measure: move_count, required: 0}]}

  - name: kills-at-peak
    steps:
      - do: load
        duration: 50s
        watch: &hot standard-0/bucket-0
        during:
          - {do: kill, nodes: "leader:standard-0/bucket-0", at: 8s, duration: 5s}
          - {do: kill, nodes: control, at: 35s, duration: 12s}
        checks: &no_failure [{measure: failed_calls, required: 0}, {measure: proxied_calls}]

  - name: proxy-kill
    steps:
      - do: create
      - do: load
        duration: 25s
        watch: *hot
        during:
          - {do: kill, nodes: proxy, at: 4s, duration: 3s}
          - {do: pause, nodes: proxy, at: 14s, duration: 8s}
        checks: *no_failure

  - name: cold
    run_count: 3
    steps:
      - do: create
      - do: load
        duration: 120s
        watch: *hot
        checks:
          - {measure: failed_calls, required: 0}
          - {measure: watched_p99_ms, from: 5s, target: 150}
          - {measure: watched_p99_ratio, from: 60s, target: 2}
          - {measure: neighbor_p99_ratio, target: 1.25}
          - {measure: proxied_calls}

  - name: hot-13000
    steps:
      - do: create
      - &variant
        do: load
        duration: 60s
        workload: ../examples/workloads/skewed-13000.yaml
        rate: 28_000
        watch: *hot
        checks: [{measure: failed_calls, target: 0}, {measure: watched_p99_ms, from: 5s}]

  - name: changing
    steps:
      - do: create
      - {<<: *variant, workload: ../examples/workloads/skewed-changing.yaml, rate: 20_000}

  - name: ascending
    steps:
      - do: create
      - {<<: *variant, workload: ../examples/workloads/skewed-ascending.yaml, rate: 20_000}

  - name: hot-key
    steps:
      - do: create
      - {<<: *variant, workload: ../examples/workloads/skewed-hot-key.yaml, rate: 20_000}
