# One reader for all connections of a client process

**Problem.** With [term checks](term-checks.md), the client's CPU per call at 4,000 calls/s per node was 1.26 times that of 6d4c551,
the GET p99 1.27 times and the generators' send lag 2.7 times ([cpu-budget](cpu-budget.md)).

**Cause.** Both builds had the same generator: its sender loop is unchanged since 6d4c551. A checked read has two answers, which arrive
almost together on two connections, and each connection had a goroutine. When Go's poller returns several goroutines, it wakes a
thread for each. Those threads contend for the scheduler's lock and the session's, spin, and sleep again. That was about a
quarter of the process, and it grows with the idle cores. On 4 cores the ratio to 6d4c551 was only 1.06.

One generator with 64 clients at 4,200 calls/s on 7 otherwise idle cores of a busy VM, against the same nodes. Single runs of 5 s:

| Generator | Client CPU, µs | Node CPU, µs | GET p50, ms |
|---|---|---|---|
| 6d4c551 | 230, 211 | 318, 321 | 0.82, 0.73 |
| a925eb3 | 250 | 312 | 0.65 |
| The same without term checks | 201 | 347 | 0.82 |
| The same without the sessions' timers | 260 | 324 | 0.71 |
| The same with `GOMAXPROCS=1`: the bound, with a send lag of 7.6 ms at the p99 | 147 | 329 | 0.89 |
| **The shared loop** | 180, and 208 under the profiler, where a925eb3 had 288 | 311, 303 | 0.80, 0.61 |

**Decision.** All clients of a process read on one `scheduling.Loop`, the event loop of the nodes. Its goroutine waits for its epoll
instance in Go's own poller, so a library changes no `GOMAXPROCS` and blocks no thread. The loop already adds goroutines after 1 ms of
backlog, and replaces one that a callback blocks after 20 ms. It also knows after a short read that a socket is empty, which saves
every second read. Senders still write directly. The loop costs four file descriptors, and other systems than Linux keep a goroutine per connection.

| Option | Why not |
|---|---|
| The leader's round where the round trip is short | It saves the client a fifth, but cost the nodes a tenth more and added 0.17 ms to the median. The loop saves more, and needs no further rule |
| No timer per session | No gain. **Wrong guess:** the timer of a held reply was the first suspect |
| A loop per client | The same for the recommended one client per process. With several, their replies would wake a thread each again. Not built |
| The read passes through a follower, which adds its term, and the leader answers the client | One write and one read for the client, and the nodes' packets of today. But 1.5 round trips, and a third read protocol. Not built |

## Results

An idle 32-core VM, three alternating runs, 6d4c551 against this change. That was 486e5285 with the five commits that end at 69fcb874, which include the [router's changes](router-overload.md).

| 6 nodes of 2 cores, 384 clients in 6 generators, 24,000 calls/s | 6d4c551 | This change | Ratio of the medians |
|---|---|---|---|
| Client CPU per call, µs | 175, 166, 159 | 148, 140, 150 | **0.89** |
| GET p50, ms | 1.18, 1.02, 0.96 | 0.70, 0.67, 0.71 | 0.68 |
| GET p99, ms | 5.5, 3.8, 3.8 | 2.8, 2.3, 2.7 | **0.71** |
| PUT p99, ms | 9.4, 7.4, 5.6 | 5.3, 4.0, 4.7 | **0.63** |
| Send lag p99, ms | 1.4, 1.4, 1.3 | 1.7, 1.4, 1.6 | 1.15 |
| Node CPU per call, µs | 225, 213, 210 | 174, 170, 182 | 0.82 |

| One client with 1,024 calls in flight, 3 nodes of 2 cores | 6d4c551 | This change | Ratio of the medians |
|---|---|---|---|
| Thousand calls/s | 149, 170, 159 | 163, 181, 173 | 1.09 |
| Client CPU per call, µs | 19.0, 16.7, 17.0 | 23.4, 20.0, 20.7 | **1.22** |
| PUT p99, ms | 25, 19, 21 | 26, 24, 24 | **1.17** |

The last two rows are not explained. With 4 cores for the generator, the clients of 6d4c551, a925eb3 and this change took 25.9, 27.0 and 25.9 µs against
the same nodes, and switching the loop off changed nothing beyond the noise. A starved host was not measured again.

The target of 0.7 is missed. What remains is 26% for the socket calls of two exchanges per read, 27% for the runtime's waits and wake-ups, some of them for the
generator's own sleeps, 8% for TLS, 5% for decoding and about 7% for the generator's requests and checks.

## The preload

[memtable](memtable.md) left a slower preload by PUT unexplained. It did not appear again, and the client is not its cause. Thousand PUTs of new keys per second, with 4,096
in flight to one cell on three 2-core nodes, on a busy VM:

| Nodes and client of 6d4c551 | New nodes, client of 6d4c551 | New nodes and client |
|---|---|---|
| 45.7, 46.4 | 52.6, 53.2 | 47.5, 56.3 |

The new nodes used 1.9 of their 6 cores, against 2.9. So a serial stage of the leader limits this load, and not its CPU time.
