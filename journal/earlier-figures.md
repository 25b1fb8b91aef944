# Figures that the manual had before the fifth release

These parts of the performance and capacity pages were replaced by [the final figures](final-figures.md). Their text is unchanged, so "the fourth release"
is 6d4c551. The operations near capacity and the runs with more data than memory are of about 9fb3e134, and their methods are in [capacity-evidence](capacity-evidence.md).

## Performance

The workload is `standard` (70% GET, 20% PUT, 5% DELETE, 5% LIST) unless stated, with default settings, sync and TLS.
[Benchmarks and scenarios](../docs/contributing/scenarios.md) gives the commands and defines the terms, and [Layouts](../docs/contributing/layouts.md) the
machines. A table cell with several values lists each run. Counts of failed calls include the warm-up. No answer was
wrong, and every recorded history passed. The figures are from commit 2a452cb, the third release, or earlier,
except those of independent clients, of the restart under load and of slow disks. [The journal](bugs/cost-of-fixes.md) has the cost of the
fourth release's fixes. Commit 4b33124 is the second release.

The layouts use virtual machines that tunnel their network through their own cores. Their processors differ by up to 2x,
and the p99 of one build varies by up to 2x between runs. Latency targets are ratios to the
[floor](../docs/contributing/scenarios.md#the-floor), a null service on the same machines.
[The runs](real-machine-runs.md) are of commit 3874654, except the second first snapshots, the restore and
`skewed`, which are of 4149b35. Both precede the third release. [A later run of `dense`](where-time-goes.md), at
6d4c551, divides a call's latency into its phases.

### The `dense` layout

48 nodes of 4 cores, 200 million objects, and 300,000 calls/s from 384 clients.

| Alternating runs of 20 s | Floor | 3874654 | The same, just after a restart | 4b33124 | Target |
|---|---|---|---|---|---|
| Failed calls | | 0 | 49 | 0, 0 | 0: **missed** after a restart |
| GET p50, ms | 3.5 | 15.2 | 22.7 | 17.2, 15.5 | Half of 4b33124's: **missed** |
| GET p99, ms | 21 | 53 | 226 | 94, 71 | Half: **missed** |
| PUT p99, ms | 44 | 66 | 667 | 100, 88 | 30% lower: **missed** after a restart |
| Impaired account-seconds | | 2,163 | | 22,286, 6,873 | A tenth: **missed** |
| Node CPU per call, µs | 124 | 165 | 208 | 213, 204 | The floor's plus 50: **missed** after a restart |

| One run each, with backup to an S3 server | Failed calls | Result | Target |
|---|---|---|---|
| Steady state, 60 s | 0 | GET p99 of 58 ms, PUT p99 of 72 ms, 171 µs per call | |
| First snapshots, in two regions | 0, 0 | 75, 78 s | |
| A rack is paused | 0 | p99 of 108 ms | Twice the steady p99 |
| 30% of the nodes are drained, while the backup store is full | 873 | 131 s, at 4.3x the p99 | 0 and 1.5x: **missed** |
| A bucket of 50 million objects is preloaded | | 612 s, at 1.0x the p99 | 1.5x |
| That bucket moves | 0 | 161 s, at 0.79x the p99; slowest call 288 ms | 60 s and 100 ms: **missed** |
| A destroyed cell is restored | Only its own | 7.3 s, with 0.94 s of writes lost | 60 s; 5 s |

### The `skewed` layout

48 nodes of 1 core and 3 of 4 cores. One bucket gets a quarter of 20,000 calls/s from 384 clients. A call cost about
660 µs on these machines, and 520 µs on others of the same size.

| Two fresh regions, 120 s each | Result | Target |
|---|---|---|
| Failed calls, nearly all in the warm-up | 2,690, 3,508 | 0: **missed** |
| Hot bucket's p99 after 5 s, ms | 1,240, 465 | 150: **missed** |
| p99 of other cells on the hot cell's nodes, as a ratio | 1.35, 1.11 | 1.25: **missed** once |

### One cell against etcd

`make bench-etcd` with 200,000 objects on an idle virtual machine: 3 × 2 pinned cores for each system, and three runs of
three rounds of 4 s. The data fits in the cache. cellindex serves a median of 153,000 calls/s (137,000 to 158,000) at
31 µs of CPU each. That is **2.4x** the rate of etcd 3.7.4 with its calls coalesced into transactions, which is the
comparison because the cellindex client coalesces too. The target of 4x is **missed**.
[The journal](etcd-comparison.md) describes the method. Unlike today's command, those runs did not read every
object after the restart, or wait for idle systems between rounds.

### Measurements on one machine

These ran as separate processes on loopback, on a 32-core virtual machine with one shared disk. † marks a machine that
had other load, so that only counts and sizes are precise. [The commands](../docs/contributing/scenarios.md#benchmarks-on-local-processes)
are listed by benchmark.

#### Independent clients

`make bench-cpu-per-call` at commit 91cafedd, in three runs of 15 s that alternated with the fourth release. Six nodes of 2 cores
serve 384 clients. Latencies include the generator's send lag. [The journal](cpu-budget.md#after-the-first-redesigns) has each run.

| Calls/s per node | Measure | Median | Ratio to the fourth release | Target |
|---|---|---|---|---|
| 4,000 | Node CPU per call | 185 µs | 0.86 | 0.5: **missed** |
| | Client CPU per call | 207 µs | 1.26 | 0.7: **missed** |
| | GET p99; PUT p99 | 4.4; 6.3 ms | 1.27; 1.22 | 0.5; 0.7: **missed** |
| 1,300, with 25 replicas | Node CPU per call | 262 µs | 0.71 | 0.5: **missed** |
| 2,000, with a round trip of 3.4 ms (two valid runs) | GET p50; p99 | 4.4; 6.5 ms | 0.49; 0.52 | 1.3 round trips; 0.5: **narrowly missed** |

#### Calls

| Benchmark | Measure | Result | Target |
|---|---|---|---|
| `OverloadedBucket` | Successful calls of three 1-core nodes, at 1.5 times their peak rate | 95, 96, 93 thousand/s | |
| `FloodedNeighbor` † | p99 of other cells on the flooded cell's nodes, from 3 to 5 ms; 6d4c551 has 36, 38 and 35 ms | 26, 26, 26 ms | 1.25x: **missed** |
| | p99 of other accounts in that cell; 6d4c551 has 171, 164 and 158 ms | 35, 45, 42 ms | 1.25x: **missed** |
| `GetWithPausedLeader` † | Slowest GET in five pauses of the leader | 15, 16, 15 ms | 50 |
| `PausedProxies` † | Slowest PUT of a hot cell while half of its proxies are paused | 31, 28, 35 ms | |
| `HotLeaderThatCannotReceive` † | Failed calls of 742,000, in six one-way partitions of a hot leader | 0, 0, 6 | 0: **missed** |
| `ClientDuringOutage` | Client CPU per call, with 2,048 cells that serve | 209, 193, 200 µs | |
| | The same with all nodes paused | 129, 111, 124 µs | No more |
| | The same with all nodes dead | 157, 149 (void), 142 µs | No more |

#### Change feed

`make bench-change-feed`†: one cell on three nodes of two cores. A bucket without a feed pays nothing measurable.

| Measure | Median of three runs | Target |
|---|---|---|
| Node CPU per PUT with a feed, at 1,000 PUTs/s | 1.07x | 1.15x |
| The same at the peak | 1.16x | 1.15x, missed |
| From the start of a PUT to its reader, p99 | 2.1 ms | 50 ms |
| Catching up, per core of the nodes | 413,000 changes/s | 300,000 |

#### Operations near capacity

`make bench-near-capacity ARGS='-objects 500000'`, three runs on a 32-core VM with three regions at a time: four 1-core nodes in
four racks, at 65% of a saturation rate of 99 to 124 thousand calls/s. The loss of a node therefore leaves the others at 87%.
The targets are no failed call, and twice the steady p99 of 55 to 102 ms. **Both are missed.** The build is the one that
[the journal](rebuild-near-capacity.md#the-confirmation-failed) describes; later ones also failed calls in a rebuild.

| Event | p99, as a multiple of the steady one | Failed calls |
|---|---|---|
| Move of 100,000 objects | 20, 1.6, 2.1 | 0, 0, 0 |
| Split | 1.3, 3.4, 1.5 | 0, 0, 0 |
| Rolling restart, which takes 52 to 63 s | 8.5, 15, 5.8 | 0, **1,380**, 0 |
| Drain of a rack | 4.1, infinite, 5.7 | 0, **88,576**, 0 |
| Loss and return of a rack | 3.7, 20, 5.1 | 0, 0, 0 |
| Rebuild of a node, four in each run | 6.6 to infinite | **53,921**, **33,207**, 0 |
| Loss and return of a zone, at 50%: `-nodes 6 -zones 3 -cells 18 -load 0.5 -events zone-loss` | 9.0, 13, 3.7 | 0, 0, 0 |

| Three times the saturation rate for 30 s, one run | Successful calls, as a share of that rate | Last failure after it |
|---|---|---|
| Directly, on reserved cores, with generators that could not keep up | 61% | 7 s |
| Through a router of one core | 56% | 1 s |
| Target | 90%: **missed** | 2 s |

With `-nodes 6 -cells 4 -objects 10000 -saturation-rate 1000`, one bucket on a 1-core leader, in three runs:

| `-events` | First handoff, s | Failed calls | Target |
|---|---|---|---|
| `automatic-split`, at 65% of its saturation rate | 15, 45, 35 | 0, **46,927**, **123,495** | None fails: **missed** |
| `split`, at 120% | 27, 13, 14 | From 5 s after the handoff: 171,619, 10,206, 27,847 | 10 s, and then none: **missed** |

#### Import, restore and drain

| Case † | Result | Target |
|---|---|---|
| `bench preload` of 8 million objects into three 1-core nodes, without the check for shared locations, thousand objects/s per core | 135, 123, 129, 144, 171 | 100 |
| `bucket import` of 2 million lines, with parsing, sorting and every check | 15.3, 14.9, 15.5 s | |
| `BucketRestore`: undoing the deletion of 2 million keys, from a local S3 server | 15.8 s | 30 s |
| Drain of 1 GB from one of four 1-core nodes, at 6,000 calls/s | 11.6, 10.1 s | |
| p99 in windows of 2 s, before and during that drain | 2 to 8 ms; 6 to 25 ms | 1.5x: **missed** |

#### Restart under load

128 cells with 36 million objects, on 12 one-core nodes without TLS †. A third rack and the control cell stay down. Each
node has a budget of 256 MiB, 0.5 to 1 GiB of tables, and its own ext4 loop device, which a `blkio` cgroup limits to
50 MiB/s and 500 IOPS in each direction. The logs of two nodes are nearly full, at 0.9 to 1.2 GiB. Under `cellindex bench`
with 32 clients, every node gets SIGKILL, loses its page cache and starts again. A new client then repeats a PUT in each cell.

| Calls/s, one run each | Last replay | First PUT: median cell | Last cell | Last failed call | Target for the last cell |
|---|---|---|---|---|---|
| 15,000 | 33 s | 24 s | 49 s | Within 80 s | 90 s |
| 25,000 | 37 s | 38 s | 62 s | After 90 s | 90 s |
| 40,000 | 47 s | 45 s | 90.4 s | After 90 s | 90 s: **missed** |

These rates are 2.5 to 6.7 times those of a node of `deep`, and exceed what the disks can read until the page cache is
warm. The runs are void as measurements of latency. The build precedes the fourth release, and
[the journal](node-restart.md#more-data-and-more-load) has the details.

#### Slow disks

Each disk is an ext4 loop device on a tmpfs, whose writes a `blkio` cgroup limits †. A quarter of the calls are writes,
and their timeout is 5 s. No cell has a backup. [The journal](slow-disks.md) has the method and every run.

| Setup | Result |
|---|---|
| 3 nodes whose log syncs take 1.1 s, at 2,000 or 8,000 calls/s, also with one node down | No call failed. The slowest took 3.4 s |
| 128 cells on 6 disks of 60 writes/s, two thirds busy: three times the load for 10 s, a stall of all disks for 2 s, or a pause of all nodes for 3 s | No call failed. The slowest took 4.8 s |
| One of three disks is limited to 8 writes/s | It lost its 15 leaderships within 1.9 s, and no call failed |
| Restart of 1,024 cells on 48 nodes that share one disk of 500 writes/s, at 100 calls/s | Every cell served after 66 s. From 70 s on, 6 of about 1,200 writes failed |
| 256 cells on 12 nodes that share one disk of 125 writes/s, at 125 calls/s, with the [log journal](log-journal.md) | No call failed. The p99 was 1.2 s |
| 64 replicas on each of 3 disks of 60 writes/s, at 400 calls/s, with the log journal | No call failed. The p99 was 83 ms |

#### Listings, batch deletions and bursts

`Interfaces`, `EmptyingBucket` and `WriteBursts`, three runs on ten cores: Xeon for `EmptyingBucket`, otherwise EPYC.

| Measure | ms |
|---|---|
| Repeated listing of 1,000 common prefixes over a million keys, p50 | 0.9 to 1.0 |
| Listing the start of a bucket that is being emptied, p99 | 7 to 9 |
| `DeleteObjects` of 1,000 objects, p50; another account's PUT p99 meanwhile | 9 to 11; 10 to 11 |
| The same with 1,000 versions | 13 to 19; 12 to 29 |
| PUT from 512 callers to one-core nodes with 128 MiB of cache and 4 replicas, p99 | 15 to 18 |
| The same with 20 replicas | 16 to 18 |

#### Long scans

`NeighborOfLongScans` †: one cell on three nodes with 4 Xeon cores each, after the deletion of 3 million keys. One
account runs a closed loop, and the table gives the latency of another that sends 1,000 GETs and 1,000 PUTs per second.

| Disturbance | GET p99, ms | PUT p99, ms | Target |
|---|---|---|---|
| None | 2.3, 1.3, 1.8 | 124, 3.1, 5.4 | |
| 32 concurrent LISTs | 5.4, 1.8, 3.1 | 11, 9.9, 7.3 | 2x: **missed** in two runs |
| 256 concurrent `ResolveLocation` calls | 6.4, 3.7, 4.1 | 7.8, 6.8, 6.5 | 2x: **missed** |
| Purge of a million versions | 4.3, 6.9, 4.8 | 19, 25, 19 | 2x: **missed** |

#### Interfaces

`Interfaces` † on 16 Xeon cores; see [the method](../docs/contributing/scenarios.md#interfaces). These are medians of three short runs, of
which one can differ from the median by 2.5x. The first four columns give the latency with one caller in ms, and the
last two a saturating load from the Go client. A PUT or a listing through the command line takes 21 to 27 ms.

| Call | Go client | Router, gRPC | Node, gRPC | Router, JSON | Server CPU per call, µs | Calls/s |
|---|---|---|---|---|---|---|
| GetObject | 0.21 | 0.81 | 0.97 | 0.93 | 12 | 170,000 |
| GetObject, maximal record | 0.84 | 1.3 | 1.2 | 1.2 | 100 | 32,000 |
| PutObject, random keys | 0.94 | 1.6 | 1.6 | 2.2 | 41 | 53,000 |
| PutObject, maximal record | 1.6 | 2.4 | 2.3 | 2.9 | 440 | 8,100 |
| ListObjects, 100 | 0.67 | 1.1 | 1.3 | 1.3 | 93 | 39,000 |
| ListObjects, 1,000 | 1.6 | 3.1 | 3.3 | 3.5 | 720 | 4,600 |
| FetchGarbage, 1,000, on 7 EPYC cores | 5.8 | 7.3 | 7.1 | 7.3 | 3,100 | 300 |
| DeleteObjects, 1,000 keys | 11 | 15 | 15 | 19 | 26,000 | 85 |
| DeleteObjects, 1,000 version IDs | 11 | 16 | 16 | 19 | 31,000 | 97 |
| CompleteMultipartUpload, 10,000 parts | 19 | 23 | 24 | 61 | 29,000 | 84 |

## Capacity

This sizes a region of 400 billion objects, 60 million buckets and 1.2 million calls/s. The inputs are
measured, most of them on the [`deep` layout](deep.md): 2.4 billion objects on 48 nodes of 1 core and 4 GiB,
each with 20 replicas and three times more data than memory. **Everything derived from them is extrapolated**, by a
factor of 170 in objects.

| Input | Measured |
|---|---|
| Disk per object and replica | 88 bytes after an import; 100 per version in a steady state of writes and garbage collection; up to 170 per preloaded object without garbage collection |
| Cache per object that a node serves | 1.25 bytes of Bloom filter and 0.3 of index for lookups. Listings use another 0.8 in index blocks |
| Rate per 1-core node | 500 calls/s nearly saturate it, mostly with packets: GET p50 of 24 ms, and failed calls after a cold start and during repairs |
| Rate per 4-core node, with all data in memory | 6,250 calls/s, also with one rack of eight down; first failures at 22,000 |
| Disk reads per call of the standard mix, with uniform keys | 0.74 on `deep`; 1.3 with [14 times more data than memory](#more-data-than-memory) |
| Memory of a node on `deep` | 1.7 GiB of a budget of 1.95 GiB, over 30 minutes |
| Copy of replicas into a one-core node | 64 to 113 MiB/s, on one busy machine; 6 MB/s per copy while calls saturate the core |

### More data than memory

[`CappedMemory`](../docs/contributing/scenarios.md#benchmarks-on-local-processes) ran three 1-core nodes with 32 million objects and 3 GB each, on a shared
32-core VM. Each node had a budget of 207 MiB, and its tables were evicted from the page cache every 100 ms. Keys are uniform, except
those of LIST. The standard mix saturated the nodes at 8,700 to 11,000 calls/s in three runs, with a peak of 176 MiB resident. Each row is one run of 8 s.

| Load | Calls/s | Disk reads per call | p99, ms | Failed calls |
|---|---|---|---|---|
| Standard mix, from a cold start | 4,400 | 1.72 | 680 | 0 |
| Standard mix | 4,400 | 1.31 | 41 | 0 |
| GET of a present key | 4,400 | 1.03 | 175 | 0 |
| GET of an absent key | 4,400 | 0.15 | 6 | 0 |
| LIST | 420 | 12 | 26 | 0 |

In a later run at 7,100 calls/s, half of its saturation rate, a wiped node had its replicas again after 62 s, and no call failed.
[Earlier builds failed 0, 1 and 24](bugs/cold-listing-starves.md), so one run does not show that the target of none is met.

The cost has no cliff as the memory shrinks. These runs of 1,000 to 1,500 calls/s began 4 s after a cold start, and include reads that fill the caches.

| Data, as a multiple of the memory | 7 | 14 | 20 | 28 |
|---|---|---|---|---|
| Disk reads per GET of a present key | 1.15 | 1.09 | 1.16 | 1.62 |
| Disk reads per GET of an absent key | 0.03 | 0.36 | 0.59 | 2.08 |
