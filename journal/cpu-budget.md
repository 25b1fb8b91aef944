# A CPU budget per stage, and the benchmarks that check it

## The problem

At 6d4c551 a call that shares no packet costs the nodes three times its roofline, and the target is half of today's cost.
The profile is flat: the largest stage is 22%, and the best unsafe spikes together saved 20 to 29%. No single change
reaches the target, so each stage needs a limit of its own, and a benchmark that takes less than a minute.

## The budget

The measured columns are profiles of 6d4c551 on a busy 8-core EPYC VM, where CPU times were about 1.5 times those of an
idle one. **Compare shares and ratios, not microseconds.** *Unbatched* is 3 nodes of 2 cores with 8 cells, 2 million
objects, TLS, 384 clients and 10,000 calls/s. *Saturated* is 3 nodes of 1 core and one client with 1,024 calls in flight.
The budgets are an allocation of the targets, and no measurement.

| Node CPU per call, µs | Unbatched | Budget | Saturated | Budget | What has to change |
|---|---|---|---|---|---|
| Kernel network | 57.6 | 35 | 2.2 | 1.5 | 3.2 segments sent become 2.2 exchanges, which cost a C program 32 |
| Log syncs | 32.8 | 11 | 2.8 | 1.5 | 0.55 syncs become 0.3, by one group commit per node. Those cost a C program 10 to 13 |
| Pebble reads | 31.6 | 15 | 19.2 | 8 | A point read without a merging iterator, and a cheaper LIST |
| Pebble apply | 25.9 | 12 | 12.8 | 5.5 | Fewer keys and bytes than 505 per write |
| Flush and compaction | 0 | 2 | 3.4 | 1 | Other unbatched windows had 5.7 and 17. Two settings gave 9x in a harness |
| Scheduler, epoll and event loop | 23.4 | 11 | 1.8 | 1 | Fewer wake-ups than 0.9 to 1.2 context switches |
| Call server, admission, codec and cell logic | 22.4 | 14 | 10.6 | 5 | Fewer passes through the queue than a GET's seven |
| Raft | 20.9 | 9 | 3.2 | 1.5 | Fewer than 2 messages: no round for a read, and shared heartbeats |
| Transport | 15.0 | 7 | 0.7 | 0.5 | Frames that cells share |
| Allocation and GC | 14.0 | 5 | 4.6 | 1.5 | 73 allocations become 25, and 25 become 8 |
| TLS | 13.2 | 7 | 1.0 | 0 | Fewer records. The comparison with PostgreSQL has no TLS |
| Background and page faults | 2.3 | 2 | 1.2 | 1 | |
| **Total** | **259** | **130** | **63.5** | **28** | |

- The unbatched total is half of today's. The roofline is 85: 32 for exchanges, 10 for syncs, 2 for AES-GCM, and 41 for
  storage and cell logic at their saturated cost.
- The saturated total is twice the peak of PostgreSQL, which is 1.1 to 1.3 times that of 6d4c551: 63.5 / 2.2 = 29, and
  63.5 / 2.6 = 24 at the worse end. Storage is 35.4 of today's 63.5, so no change to the network or the log can reach it.
- At 1,300 calls/s per node, [a call cost 479 µs](where-time-goes.md) against 184 at 6,400, with as many syncs per second.
  That load has no profile by stage yet, and so no budget but its total: half.

| Client CPU per call, unbatched, µs | Today | Budget | What has to change |
|---|---|---|---|
| Library | 37 | 16 | 12 are the monitor's timer of 10 ms |
| Kernel network | 23 | 27 | Asking a majority added 15% to the client's total in a spike |
| Scheduler and epoll | 17 | 12 | |
| Transport | 13 | 8 | |
| TLS | 8 | 8 | |
| Codec, allocation and page faults | 15.5 | 9 | |
| Generator | 3 | 3 | |
| **Total**; today's includes 1.5 that no stage has | **118** | **83** | 0.7 times today's |

## The benchmarks

[The manual](../docs/contributing/scenarios.md#independent-clients) has the commands. They were checked only for function, on a machine
with a load average of 600 to 2,000, so this entry has no result of theirs.

| Question | Options | Choice |
|---|---|---|
| How to add a round trip without netem | Delay each socket write in the node, as a spike did. That needs a patched binary, and charges the timers to the node | A TCP relay at each node's `--advertise` address, which works with any release. The relay acknowledges segments itself, so TCP sees no delay, and a connect is not delayed |
| How many relays | One in the benchmark's process was built first. 384 clients and 8 cells opened 3,700 connections, at two descriptors each, so 50 cells would exceed a limit of 20,000 | One process per node |
| How to wait 1.5 ms | `time.Sleep` waits in whole milliseconds in an idle process. `nanosleep` occupies a thread per waiting segment | A `timerfd` in the runtime's poller. The comparisons with peers use it for arrivals too, because 1 ms is half of PostgreSQL's p99 |
| The send lag of 12 to 30 ms from 24,000 calls/s | More senders in `cellindex bench`, which has one per 50,000 calls/s. That this is the cause is a guess. Two releases would then have different generators | One process per 4,000 calls/s, and an unchanged `cellindex bench`. Its timers add about 0.5 ms to a p50, in both releases |
| Which PostgreSQL | Debian 12 has version 15, which needs a second index lookup to record a write's garbage | Version 18 or later, with `RETURNING old` |
| How to find the CPU time of PostgreSQL's processes | A scan of `/proc` was built first. On one generator core, it raised the send lag's p99 to 12 to 18 ms in PostgreSQL's rounds, against 2 to 5 in the cell's | The PIDs of `pg_stat_activity` |
| Cold caches | PostgreSQL is prewarmed, and the cell is restarted on its cores | Every object of the cell is read once after the restart. So is every object of etcd |
| Background work in the other system's round | In an earlier comparison, idle regions took 0.19 of PostgreSQL's 3 cores | Clients connect for each round, and the next round waits until the servers are idle |

The earlier comparison with PostgreSQL drew keys by Zipf 0.99 over all buckets, so its hottest key had 6% of the calls.
`standard` draws a bucket first, and its hottest key has under 1%. PostgreSQL then waits less for row locks, so the ratios
of 6d4c551 must be measured again with `-binary`.

## After the first redesigns

6d4c551 against 91cafedd, which has [term checks](term-checks.md), the [log journal](log-journal.md), the [memtable](memtable.md) and
[deferred tasks](deferred-tasks.md). An idle 32-core VM, 6 nodes of 2 cores, 384 clients with TLS, three alternating runs of 15 s. The host delayed the
first run of 6d4c551 and the third of 91cafedd by 148 and 99 vCPU-seconds, against 2 to 5 in the others. The third run with a round trip was void for its send lag.

| Load per node | Measure | 6d4c551 | 91cafedd | Ratio of the medians |
|---|---|---|---|---|
| 4,000 calls/s | Node CPU per call, µs | 221, 208, 215 | 180, 185, 185 | 0.86 |
| | Of that, in the kernel | 99, 96, 95 | 81, 80, 84 | 0.85 |
| | Client CPU per call, µs | 169, 154, 164 | 202, 207, 210 | **1.26** |
| | GET p50, ms | 1.04, 0.89, 1.02 | 0.73, 0.74, 0.77 | 0.73 |
| | GET p99, ms | 3.8, 3.1, 3.5 | 3.9, 4.4, 7.7 | **1.27** |
| | PUT p99, ms | 5.8, 4.6, 5.2 | 5.4, 6.3, 23.6 | **1.22** |
| | The generator's send lag, p99, ms | 1.4, 1.2, 1.2 | 3.1, 3.3, 3.9 | 2.7 |
| | Disk bytes per write and replica | 4,701, 4,936, 4,782 | 3,866, 3,782, 3,848 | 0.80 |
| 1,300 calls/s, 25 replicas | Node CPU per call, µs | 425, 353, 366 | 262, 255, 273 | 0.71 |
| | Client CPU per call, µs | 265, 207, 214 | 204, 203, 219 | 0.95 |
| | GET p99, ms | 12.0, 2.6, 2.7 | 2.2, 2.2, 2.4 | 0.80 |
| | PUT p99, ms | 19.7, 3.8, 4.0 | 3.2, 3.4, 3.8 | 0.85 |
| | Disk bytes per write and replica | 5,575, 5,675, 5,442 | 5,382, 5,259, 5,164 | 0.94 |
| 2,000 calls/s, round trip of 3.3 to 3.4 ms | GET p50, ms | 10.6, 8.9, 9.0 | 4.5, 4.4 | 0.49, or 1.32 round trips |
| | GET p99, ms | 42.2, 11.7, 12.5 | 6.4, 6.6 | 0.52 |
| | PUT p99, ms | 52.6, 14.3, 15.5 | 14.6, 14.3 | 0.93 |

At 4,000 calls/s the p99s are worse. They include the send lag, which rose by 2 ms together with the client's CPU, so the term checks may have
brought the generators near their limit. That is a guess: no run gave the generators more processes. These runs are too short for the steady state of tables.

A repetition at 24ea72fb with 12 generators was to test that guess, but the host delayed every run by 134 to 311 vCPU-seconds. All three runs of the new build were
void, with a send lag of 112, 236 and 25 ms at the p99, where 6d4c551 had 12, 10 and 6 ms. **The new client may therefore suffer more from a lack of CPU.** [client-reader](client-reader.md) has the profile and the fix.

## The profile at a925eb3

`perf record -e cpu-clock` with the kernel, on 3 nodes of 2 reserved cores of a busy VM, with 384 TLS clients and 500,000 objects. *High* is 4,000 calls/s and 8 replicas
per node, and *low* 1,300 calls/s and 25 replicas. A sample belongs to the innermost stage on its stack. Each column is one run, and profiling adds about a quarter.
The two commits ran 50 minutes apart, so compare shares. [cache-misses](cache-misses.md) has what was tried between them.

| Node CPU per call, µs | High, a925eb3 | High, 7901b86d | Low, a925eb3 | Low, 7901b86d |
|---|---|---|---|---|
| Kernel: send, with the delivery on loopback | 58.4 | 58.6 | 92.5 | 95.3 |
| Kernel: receive | 9.2 | 8.4 | 12.6 | 13.6 |
| Kernel: `epoll` | 10.9 | 13.1 | 43.0 | 50.4 |
| Kernel: log syncs, their marker, and the rest | 24.8 | 24.3 | 48.8 | 51.2 |
| Page faults | 9.3 | 3.9 | 17.5 | 6.9 |
| TLS | 17.4 | 10.9 | 23.3 | 17.4 |
| Transport | 18.1 | 12.6 | 24.8 | 17.8 |
| Event loop, later with its prefetches | 7.9 | 11.8 | 14.3 | 19.4 |
| Go's scheduler | 11.3 | 9.4 | 14.4 | 17.0 |
| Call server, admission and codec | 18.0 | 16.2 | 28.7 | 27.1 |
| Cell logic | 21.2 | 19.7 | 29.8 | 31.2 |
| Storage | 28.1 | 24.2 | 41.8 | 39.7 |
| Raft driver | 14.0 | 12.9 | 26.7 | 29.4 |
| Raft library | 8.0 | 7.6 | 14.7 | 15.6 |
| Log, in user space | 8.1 | 7.8 | 15.1 | 15.2 |
| Allocation | 12.1 | 11.0 | 19.5 | 19.7 |
| Garbage collector | 2.1 | 2.8 | 3.0 | 0.0 |
| Other | 2.0 | 2.0 | 4.5 | 4.3 |
| **Total** | **281** | **257** | **475** | **471** |

| Count per call | High, a925eb3 | High, 7901b86d | Low, a925eb3 | Low, 7901b86d |
|---|---|---|---|---|
| System calls | 7.6 | 7.7 | 11.4 | 11.5 |
| Sends, and as many receives | 2.5 | 2.4 | 2.9 | 3.0 |
| `epoll_pwait` | 1.3 | 1.3 | 2.9 | 2.8 |
| Segments, with the acknowledgements that a send causes | 3.0 | 2.9 | 4.5 | 4.6 |
| Syncs, each with three system calls | 0.32 | 0.32 | 0.51 | 0.53 |
| Context switches | 0.49 | 0.59 | 1.8 | 1.7 |
| Allocations, from the sampled profile | 51 | 41 |  |  |

Raft messages were not counted. A write has four, and its entry is rarely shared at these rates.

## At 051b2f6b

An idle 32-core VM, 6 nodes of 2 cores, 384 clients with TLS, three alternating runs of 10 s. The machine's speed drifted: the pairs of the first row have
ratios of 0.78, 0.70 and 0.91. **The first row is at its limit of 0.8, and no run shows it safely below.** The ratios include all changes since 6d4c551.

| Load per node | Measure | 6d4c551 | 051b2f6b | Ratio of the medians |
|---|---|---|---|---|
| 4,000 calls/s | Node CPU per call, µs | 246, 237, 209 | 193, 166, 190 | 0.80 |
| | Of that, in the kernel | 111, 102, 98 | 88, 81, 88 | 0.86 |
| | Client CPU per call, µs | 199, 193, 153 | 165, 133, 167 | 0.86 |
| | GET p50, ms | 1.38, 1.30, 0.98 | 0.82, 0.65, 0.85 | 0.63 |
| | GET p99, ms | 6.2, 4.6, 3.5 | 3.6, 2.4, 4.3 | 0.79 |
| | PUT p50, ms | 2.52, 2.42, 1.83 | 1.98, 1.53, 2.10 | 0.82 |
| | PUT p99, ms | 11.5, 7.6, 7.3 | 6.8, 4.5, 8.5 | 0.90 |
| 1,300 calls/s, 25 replicas | Node CPU per call, µs | 439, 403, 319 | 307, 327, 254 | 0.76 |
| | Client CPU per call, µs | 275, 234, 182 | 185, 194, 151 | 0.79 |
| | GET p99, ms | 4.0, 4.0, 2.3 | 2.9, 3.1, 2.1 | 0.73 |
| | PUT p50, ms | 1.86, 1.62, 1.25 | 1.69, 1.72, 1.35 | **1.04** |
| | PUT p99, ms | 5.9, 8.2, 11.7 | 5.8, 7.3, 5.5 | 0.71 |
| None, 25 replicas | Cores per node, in 4 s that began 6 s after the start | 0.047, 0.041, 0.032 | 0.041, 0.039, 0.031 | 0.94 |
