# Half of the full region's machines and cells.
# Data nodes: 432 with 1 core and 18 with 4 cores, in 12 racks of 3 zones. Generators: 40 with 4 cores.
cells: 2048
objects: 2_000_000_000
rate: 150_000
clients: 384
start_delay: 30s

scenarios:
  - name: cold
    steps:
      - do: create
      - do: load
        duration: 60s
        watch: standard-0/bucket-0
        checks: [&no_failure {measure: failed_calls, required: 0}, {measure: watched_p99_ms, from: 5s}]
      - {do: command, arguments: maintenance begin --dry-run, nodes: "percent:30", exit_code: 3}

  - name: cell-loss
    steps:
      - do: load
        duration: 30s
        during: [{do: kill, nodes: "cell:cell-007", at: 12s, duration: 12s, checks: [{measure: other_p99_ratio}]}]
        checks: [{measure: other_failed_calls, required: 0}]

  - name: power-loss
    steps:
      - {do: kill, nodes: control}
      - do: load
        duration: 20s
        during:
          - do: power-loss
            nodes: data
            at: 10s
            checks: [{measure: recovery_seconds, required: 90}, {measure: failing_seconds}]
      - {do: start, nodes: control}

  - name: zone-loss
    steps:
      - do: load
        duration: 90s
        during:
          - {do: pause, nodes: "zone:1", at: 10s, duration: 15s, checks: [{measure: p99_ms}]}
          - {do: kill, nodes: "zone:2", at: 60s, duration: 15s, checks: [{measure: p99_ms}]}
        checks: [*no_failure]

  - name: rack-repair
    steps:
      - do: load
        duration: 70s
        during:
          - {do: kill, nodes: "rack:1", at: 5s}
          # The wait starts after the repair delay of one minute.
          - {do: wait-until-healthy, at: 65s, timeout: 310s, checks: [{measure: seconds, target: 300}]}
        checks: [*no_failure]
