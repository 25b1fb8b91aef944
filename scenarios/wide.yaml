# One replica per machine.
# Data nodes: 396 with 1 core, in 12 racks. Generators: 40 with 4 cores.
cells: 128
objects: 200_000_000
rate: 300_000
clients: 40

scenarios:
  - name: cold
    steps:
      - do: create
      - {do: load, duration: 60s, watch: &hot standard-0/bucket-0, checks: [{measure: failed_calls, required: 0}]}

  - name: cell-loss
    steps:
      - do: load
        duration: 90s
        during:
          - &loss
            do: pause
            nodes: "cell:cell-007"
            at: 15s
            duration: 12s
            checks: [{measure: other_p99_ratio, required: 1.05}]
          - {<<: *loss, do: kill, nodes: "cell:cell-017", at: 45s}
          - {<<: *loss, nodes: "cell:cell-027", at: 75s}
        checks: [{measure: other_failed_calls, required: 0}, {measure: send_lag_ms, required: 20}]

  - name: cold-384
    steps:
      - do: create
      - {do: load, duration: 60s, clients: 384, watch: *hot, checks: [{measure: failed_calls, target: 0}]}
