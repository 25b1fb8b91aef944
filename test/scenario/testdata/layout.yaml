cells: 2
objects: 2_000
workload: ../../../examples/workloads/skewed.yaml
rate: 200
clients: 2
start_delay: 0s
node_flags: [--memory-budget=512MiB]

scenarios:
  - name: faults
    steps:
      - do: load
        duration: 3s
        watch: standard-0/bucket-0
        during:
          - {do: kill, nodes: "leader:standard-0/bucket-0", at: 1s, duration: 1s, checks: [{measure: seconds}]}
          - {do: power-loss, nodes: all, at: 8s, checks: [{measure: recovery_seconds, required: 90}]}
      - do: audit

  - name: slow-disk
    steps: [{do: load, duration: 1s, during: [{do: slow-disk, nodes: "node:1", duration: 1s}]}]

  - name: limits
    steps:
      - do: load
        duration: 2s
        checks: [{measure: calls_per_second, required: 1}, {measure: p99_ms, target: 0}]

  - name: failing-step
    steps:
      - {do: command, arguments: bucket usage absent/bucket}
      - do: audit
