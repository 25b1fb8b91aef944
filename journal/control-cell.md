# The control cell

**Problem.** Drains, repairs and reservations must survive the loss of their coordinator at any step, two commands must never
count on the same spare voter, and 1,000 nodes with 8,192 cells must fit one small machine.

All figures are exploratory. They come from a shared 32-core AMD EPYC machine with a load average of 70 to 140.

## Design

| Option | Result |
|---|---|
| Replicate each step of an operation | Not built. It copies state that the cells own, and the copy can disagree after a crash |
| Nodes push heartbeats, and commands use the latest | Not built. A command could be judged on reports from before its predecessor |
| Replicate only intent, and collect every report before each round and command (chosen) | A new leader resumes by running a round. A command takes 1 to 2 s at 1,000 nodes |

A drain stops nothing, so it may hold the majority of a healthy cell. Judging it like a stop would refuse a random 30% of the nodes.

## Mistakes in the first version

| Mistake | Found by | Fix |
|---|---|---|
| A cell with too few voters got another learner in every round of the copy | Reading; a test fails without the fix | Learners count as members |
| Each join collected all reports and published a map | Reading | Waiting joins share both: 300 joins took 2,694 reports in all |
| Drained nodes that were switched off counted as a mass failure, which throttled repair indefinitely | Reading | Only unreserved nodes with replicas count |
| Reports are not simultaneous, so a leadership transfer could look like an outage and cause a refusal | Reading | Up to three observations while a reachable voter is unhealthy |
| The repair delay ran during maintenance, so `maintenance end` could start copies for a node that was booting | Reading | The delay starts at the release |
| A cell that was planned but not yet created could end up with its majority on reserved nodes | Whole-region simulation | It is placed again under a new ID. Refusing the request instead would make a dead planned node impossible to remove |
| After `control recover`, the three old replicas returned and ran on as a fenced group | Whole-region simulation | The new cell moves back to control-only nodes, which supersedes them |

## The guard's property test

The simulated cells grant every permit, because the real cells' own check would hide a faulty guard. Each of 8 seeds
fails when reservations are ignored. Of the first 2,000 seeds 2 failed, because the test assumed an order among concurrent
requests. It now judges each against all accepted ones, which is stricter, and 1,000 seeds pass, including those two.

## 1,000 nodes

`docs/maintenance.md` has the results. A report is 15 KiB, so a round reads 15 MiB; the pause between rounds grows with the
region and is 4 s here. The pause and the copy limit bound the drain, and the CPU does not.

The first run showed 1,660 MiB after the restart, which looked like 1,000 full maps being encoded at once. The measurement was
wrong: `getrusage` in a child includes the parent's memory at the fork. `VmHWM` shows 378 MiB.

On one core, a new leader lost its leadership during its first round in 3 of 4 cold starts, presumably to its 1,000 TLS
handshakes. The next leader kept it each time. No data call depends on this.

The presumed cause was wrong. [control-leader-cold-start](bugs/control-leader-cold-start.md) has the cause and the fix.

## Copy limits

A replica of 1.6 million objects takes about 170 MiB. The guess was 10 s per copy with two copies sharing a node's 32 MiB/s.
Measured: 9 to 13 s alone, and 12 to 22 s shared. With 22 s for every copy, the limits of two copies per node and one per two
nodes still meet the targets for 48 nodes in simulation, so they were not raised.

The target of at most 1.5 times the normal p99 during a drain was not shown. On 8 nodes, one run had 14.8 ms before, 22.3 ms
during and 7.6 ms after; another had 32 ms before and 134 ms during, and ended at a load average of 280.
These runs cannot separate the drain from the machine's other work.

## Measurements at 556257d

All runs use default limits on one 32-core AMD EPYC machine that other work oversubscribes, so they give no usable latencies.

| Real processes, standard workload, no failed call | Repair of a rack | Drain of 30%, rounded up |
|---|---|---|
| 48 nodes, 128 cells, 1 million objects in all, 2,000 calls/s | 5 s | 13 s |
| 8 nodes in 8 racks, 8 cells of 1.6 million objects, 4,000 calls/s | 12 s | 42 s |

```sh
go test -tags long -timeout 1h -v ./test/maintenance
go test -tags long -timeout 1h ./test/maintenance -run '^$' -bench . -node-count 8 -cell-count 8 -object-count 12800000 -rate 4000
```

With 48 simulated nodes, 128 cells and 22 s for every copy, the limits allow the repair of a rack in 44 to 66 s and
a drain of 15 nodes in 133 to 177 s of simulated time (`go test -tags long -v ./internal/control -run CopyLimits`).

`go test -tags long -v ./test/controlscale` runs three real control processes with `GOMAXPROCS=1` and TLS against
**1,000 simulated nodes with 8,192 cells**, in which a copy takes 5 s. The busiest process peaks at 632 MiB.

| Phase | Time | Cores |
|---|---|---|
| `init` | 24 s | 0.55 |
| Idle: reports, and a heartbeat from each node per second | | 0.31 |
| Restart of everything, until a rack may be stopped | 11 s | 0.55 |
| `maintenance plan` | 2.1 s | 0.80 |
| Refusal to stop 300 nodes | 1.0 s | 0.88 |
| Drain of 300 nodes, 7,372 copies | 140 s | 0.40 |
| Their removal, until every node has the new map | 5.9 s | 0.58 |
| 300 nodes join at once and receive the map | 11 s | 0.78 |
