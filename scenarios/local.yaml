# A rehearsal of every kind of action on one machine, with local.hosts. It takes about 3 minutes.
cells: 8
objects: 200_000
rate: 2_000
clients: 4
start_delay: 6s
node_flags: [--memory-budget=512MiB]

scenarios:
  - name: floor
    steps: [{do: floor, duration: 3s}]

  - name: steady
    steps:
      - do: load
        duration: 5s
        checks: [&no_failure {measure: failed_calls, required: 0}, {measure: get_p99_floor_ratio}]

  - name: node-faults
    steps:
      - do: load
        duration: 15s
        watch: standard-0/bucket-0
        during:
          - {do: kill, nodes: "leader:standard-0/bucket-0", at: 1s, duration: 2s}
          - {do: pause, nodes: "rack:1", at: 7s, duration: 3s}
          - {do: command, arguments: bucket move standard-0/bucket-0, at: 13s, checks: [{measure: seconds}]}
        checks: [*no_failure]

  - name: zone-faults
    steps:
      - do: load
        duration: 15s
        during:
          - {do: kill, nodes: "zone:1", at: 1s, duration: 3s}
          - {do: pause, nodes: "zone:2", at: 9s, duration: 3s}
        checks: [*no_failure]

  - name: cell-restore
    steps:
      - {do: command, arguments: backup enable BACKUP_URL}
      - do: load
        duration: 10s
        during:
          - {do: wipe, nodes: "cell:cell-007", at: 3s, duration: 1s, checks: [{measure: other_p99_ratio}]}
          - do: command
            arguments: cell restore cell-007 --confirm
            at: 9s
            checks: [{measure: seconds}, {measure: lost_write_seconds, target: 5}]
        checks: [{measure: other_failed_calls, required: 0}]

  - name: random-faults
    steps:
      - do: load
        duration: 20s
        during:
          - {do: random-faults, at: 1s, duration: 18s, interval: 6s}
          - {do: power-loss, nodes: all, at: 19s, checks: [{measure: recovery_seconds, required: 90}]}
      - do: audit

  - name: drain
    steps:
      - do: load
        duration: 5s
        during: [{do: command, arguments: node drain, nodes: "percent:30", at: 1s, checks: [{measure: seconds}]}]
        checks: [*no_failure]

  - name: upgrade
    steps:
      - {do: create, previous: true}
      - do: load
        duration: 25s
        previous: true
        during: [{do: rolling-restart, at: 1s, interval: 3s}]
        checks: [*no_failure]
