# A zone's loss and a cold restart on `dense`, after the fixes of the reads

## The questions

1. **Does the loss of a zone still fail calls when some machines are slow?** At cc5e1e73 it failed 18,008 calls on 48 machines, nearly all in two cells with a starved follower. One machine now passes with one starved replica,
   but it cannot show what 384 clients and 48 unevenly slow hosts do to each other's estimates.
2. **Does every cell write within 90 s of a power loss, under the full load and with disks of 500 IOPS?** At cc5e1e73 one cell wrote nothing until the load ended. One machine has neither 48 disks nor the cores for that load.

`dense` is the layout of those failures, and the smallest that repeats them. It runs with 24 generators instead of 32. The floor is measured first, and cc5e1e73 runs on the same machines, because the result depends on the hosts.

## Results

48 data nodes and 24 generators of 4 cores, 128 cells, 200 million objects, TLS, and 300,000 calls/s from 384 clients; about 87 core-hours. The hypervisor took up to 38% of a machine's time, and the floor's
GET p99 was 63 ms. **Every load is void for its send lag, so these are counts.** No answer was wrong, and no history had a violation.

### A zone is killed for 15 s

The builds ran in the order of the columns, each on a new region. Zone 2 leaves the two slowest nodes, which had lost 37 and 38% of their time, as the majority of the hottest cell.

| Sent calls that failed, of 10.5 million | c34ca6d6 | cc5e1e73 | b051d720 |
|---|---|---|---|
| Zone 2, after a steady load | **6,019** | 3 | **249** |
| Zone 2, twice more | | 20; 12 | 0; 0 |
| Zone 3; zone 1 | 0; 0 | 0; 0 | |
| The steady load | 0 | 0 | 0 |
| Hedges in the steady load; in the kills | 166,000; 182,000 to 194,000 | Not read; 325,000 to 366,000 | 264,000; 175,000 to 212,000 |
| Node CPU per call in the steady load, µs | 152 | 146 | 156 |

In the first kill of c34ca6d6 and that of cc5e1e73, the generators also dropped about 94,000 calls without sending them.

**The required result, no failed call, is not met, and these runs show no gain.** The 18,008 failures of the earlier machines did not repeat with cc5e1e73 either. The worst run is one of the new code.

- **6,019:** both survivors of the hottest cell were starved. The new leader held reads and writes for 3 to 5 s during 6 s, while its follower's queue stayed below 0.8 s. That build
  did not [try an avoided follower again](replica-choice.md), which b051d720 does. Whether that was the cause is unknown.
- **249:** a healthy node won the election, and 1.6 s later its starved follower won the next one. That node kept the leadership with queues of 2 s. Why the first leader lost its term is not in the logs.

### A power loss of all 51 nodes, with disks of 500 IOPS and 50 MiB/s

One run of c34ca6d6 under the same load. **Every cell acknowledged a write within 29 s** of the last start, against a requirement of 90 s and a target of 20 s. The 128 cells had 182 elections.
Calls failed until the load ended, 36 s after the start, since 300,000 calls/s on cold caches exceed such disks. The audit of all 200 million objects passed afterwards.

## The control leader in a large drain

`TestControlCellManagesFullRegion` ran once more on two cores of a loaded machine, with the control nodes' elections logged. The drain of 300 of 1,000 nodes with 8,192 cells took 160 s and 0.35 cores, without
an election. The [earlier changes of leader](capacity-evidence.md) did not repeat, and remain unexplained.
