# What the fixes of protocol version 6 cost

**Method.** cc5e1e73 and the candidate ran alternately, three times each, on an idle VM of 32 AMD EPYC cores. The candidate also has the speed work that
followed cc5e1e73, so the table shows the two together. No fix was timed alone.

```sh
go test ./internal/cell/dedup -run '^$' -bench FirstAttempt
make bench-cpu-per-call ARGS='-objects 500000 -duration 15s'    # 24,000 calls/s from 384 clients
```

| Measure | cc5e1e73 | 12cefa61 | Ratio of the medians |
|---|---|---|---|
| Lookup and storage of one write's result, ns | 1,369; 1,350; 1,232 | 1,702; 1,480; 1,382 | **1.10** |
| Node CPU per call, µs | 177.3; 168.3; 164.4 | 180.2; 171.0; 177.4 | **1.05** |
| Client CPU per call, µs | 150.2; 139.3; 132.9 | 146.9; 137.4; 143.4 | 1.03 |
| Disk bytes per write and replica | 3,861; 3,889; 4,051 | 3,948; 4,010; 4,018 | 1.03 |
| GET p99, ms | 3.13; 2.57; 2.42 | 2.37; 2.28; 2.62 | 0.92 |
| PUT p99, ms | 5.07; 4.07; 3.75 | 3.98; 3.75; 4.15 | 0.98 |

The ranges overlap in every row but the first. The node's CPU was higher in all three pairs.

## With the fixes of the older losses and of the limits of load

The same method and the second command, on another such VM.

| Measure | cc5e1e73 | 52f28e25 | Ratio of the medians |
|---|---|---|---|
| Node CPU per call, µs | 191.9; 184.4; 175.2 | 187.7; 180.5; 183.4 | 0.99 |
| Client CPU per call, µs | 165.2; 156.4; 146.6 | 154.2; 150.2; 153.6 | 0.98 |
| Disk bytes per write and replica | 3,883; 3,775; 3,900 | 5,906; 5,744; 5,843 | **1.50** |
| GET p99, ms | 2.95; 3.91; 2.42 | 2.47; 2.52; 2.52 | 0.85 |
| PUT p99, ms | 5.60; 10.00; 4.07 | 4.40; 4.32; 4.49 | 0.79 |

Only the disk bytes lie outside the range of cc5e1e73. They are presumably the [redundant block](bugs/lost-last-record.md) of each sync. On [48 machines](dense-at-the-limits.md), single runs had 4 and 7% more node CPU per call.
