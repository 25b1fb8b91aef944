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
