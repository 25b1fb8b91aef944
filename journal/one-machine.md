# Earlier measurements on one machine

These figures are of 4b33124, or of the release before it where stated. They ran on
loopback on one 32-core virtual machine with one shared disk, and † marks a machine that had other load.

One repetition of `ImportUnderLoad` at 744df17 gave no p99. With 2 cores per node and a load average of 30 to 44, the export and
import of a million objects took 30 s and outlasted the load.

## Import and export

`Preload` in `./test/moves` †: 20 million objects into six 1-core nodes with 20 replicas each. `ImportUnderLoad`: one
bucket of a million objects, on six nodes with 4 cores each.

| Measure | Result | Target |
|---|---|---|
| Preload, objects/s per node core, with three replicas written | 127,000, 155,000, 182,000 | 100,000 |
| `bucket export` | 5.7, 4.7, 5.1 s | |
| `bucket import`, with parsing and sorting | 9.1, 7.0, 6.7 s | |
| Other buckets' p99 before | 2.4, 2.4, 2.3 ms | |
| Other buckets' p99 during the export | 6.4, 6.7, 7.0 ms | 1.5x: **missed** |
| Other buckets' p99 during the import | 21.0, 7.3, 8.9 ms | 1.5x: **missed** |

The cause of the misses is not isolated: the command shares the generator's cores and the nodes' disk.

## More data than memory

`CappedMemory` in `./test/largecell` with `-cgroup` †: three 1-core nodes, each with 20 replicas, 3.9 GiB of tables and
420 MiB of memory including its page cache. They serve 1,500 calls/s with uniform keys, in six windows of 12 s and four
of a minute.

| Measure | Result |
|---|---|
| Failed calls | 0 |
| Disk reads per call | 0.82 to 0.94 |
| Disk per object and replica, with the log | 86 bytes |
| Anonymous memory, of a budget of 210 MiB | 149 to 179 MiB |
| GET p99 in four consecutive minutes | 294, 80, 25, 16 ms |
| Cold restart, until all cells serve | 0.8 to 2.1 s |
| The same with full log tails and disks capped at 500 reads/s and 50 MiB/s, one run | 2.4 s |

## Rebuilds, repairs and drains

One of those three nodes is wiped and fetches its 20 replicas, while the other two serve 1,000 uncached calls/s †.

| Measure | Result | Target |
|---|---|---|
| Copy rate | 87, 64, 113 MiB/s | |
| Failed calls | 0 | |
| GET p99 before | 83, 26, 28 ms | |
| GET p99 during | 396, 117, 140 ms | 1.5x: **missed**, on a disk that all three share |

`RepairAndDrain` in `./test/maintenance` †, with the previous release, which copied replicas key by key. No call failed.

| Region | Repair of a rack | Drain of 30% of the nodes |
|---|---|---|
| 48 nodes, 128 cells, 1 million objects, 2,000 calls/s | 5 s | 13 s |
| `-node-count 8 -cell-count 8 -object-count 12800000 -rate 4000` | 12 s | 42 s |

A scrub counts 237 bytes per object toward `--scrub-rate`: 149 that it hashes and 88 of table files.

## The control cell at full size

`go test -tags long -v ./test/controlscale` †, with the previous release: three control processes on one core each,
against **1,000 simulated nodes with 8,192 cells**, in which a copy takes 5 s. The busiest process peaks at 632 MiB.

| Phase | Time | Cores |
|---|---|---|
| `init` | 24 s | 0.55 |
| Idle | | 0.31 |
| Restart of everything, until a rack may be stopped | 11 s | 0.55 |
| `maintenance plan` | 2.1 s | 0.80 |
| Refusal to stop 300 nodes | 1.0 s | 0.88 |
| Drain of 300 nodes, 7,372 copies | 140 s | 0.40 |
| Their removal, until every node has the new map | 5.9 s | 0.58 |
| 300 nodes join at once | 11 s | 0.78 |

## Detection of incidents

One run of `./test/operations`, with Prometheus 2.42 and the files of `deploy/`.

| Incident | Until `status` names it | Until the alert fires |
|---|---|---|
| A leader runs a tenth of the time | 1.6 s | 18.2 s |
| An account floods a cell | 1.6 s | 11.5 s |
| A disk is full | 0.3 s | 13.5 s |
| A client's packets to one rack are lost | 7.5 s | 11.6 s |

Reporting the clients' results takes 0.7 to 1.7% of the CPU profile of nodes and clients together †.
