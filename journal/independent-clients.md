# Independent clients at their peak, and term checks on saturated nodes

> **Superseded in part:** [the spin is removed](#the-spin-is-removed).

**Problem.** With 128 clients of one call in flight each, three replicas on three shared cores reached 2.13 times PostgreSQL's rate, and at least 3.5 is required.
On `deep`, whose 1-core nodes are saturated by the packets of 384 sparse clients, [term checks](term-checks.md) made more calls fail: 8,751 and 8,437 in 45 s,
against 4,959 and 701 with a client that sent none.

**Decision.** A node reports that it is saturated, and clients then send no term checks to it or for its reads. A loop whose tasks need more than one core
adds its goroutines at once, and lets them spin for 100 µs. **That raises this peak by a third. The ratio of 3.5 is still missed.**

## What bounds the closed loop

The cores were not full: the nodes used 2.3 to 2.5 of three. The leader's loop ran tasks on only 1.0 to 1.3 cores, although it does nearly all of the work.
The clients move in waves. The loop reads about 60 sockets, executes, replies and is briefly idle. Each idle moment ended its additional goroutines and restarted
the 1 ms after which it adds one, so most of a wave ran on one core. A write passes the queue about eight times, and took 5 to 6 ms where a read took 1.2.

The generator was not the bound: it has up to eight senders, and more goroutines for its replies changed nothing. No call used a proxy, because a node with a
hot replica offers none. The cell is not hot in this benchmark, unless the preceding load has left it so.

## Each idea alone

One build had all variants behind switches in shared memory, which changed in random order every 200 ms of one run. An idle 32-core VM, 1 million objects,
8 to 10 intervals per variant. A cell has one value per run. Repetitions of one variant differ by about 5%.

| Variant | Change of the rate, % | Remarks |
|---|---|---|
| No term checks | −3, +7, −2, +3, +4, +1 | Node CPU per call falls by 10 to 20%, and the read p50 rises by 0.3 ms. The freed cores stay idle |
| Spread reads, as for a hot leader | +2, +3 | A follower's read costs more than the leader's: 56 µs per call against 45 to 50 without checks |
| That, without paced frames and with one goroutine per node | −1, +5 | |
| *The following rows have no term checks, and are relative to that* | | |
| Add a goroutine at 3 queued tasks for each | **+23, +18** | The write p50 falls from 5.3 to 3.6 ms |
| The same at 8 | +11, +7 | |
| Add one after 0.2 ms instead of 1 | +10, +4 | |
| Poll every 0.1 ms instead of 0.5 | +7, +1 | |
| A queue of its own for the peers' sockets | 0, +4 | |
| A leader's evaluations and applies are never deferred | −4, −7 | Writes gain 1.2 ms, and reads lose 0.6 |
| They use the peers' queue | −6, −3 | |
| A second entry in flight from 4 writes instead of 16 | +4, −7 | |
| No second entry, for larger group commits | −3, −1 | |
| One read round in flight; four | −6, −4; +6, −2 | |

The next variants ran on reserved cores of a busy VM, with 300,000 objects and 18 to 25 intervals each. They add goroutines at once, and have no checks.

| Variant | Change of the rate, % | Decision |
|---|---|---|
| With term checks again | −13, −13 | So omitting them pays once the cores are in use |
| An idle goroutine spins for 100 µs, and yields its core meanwhile | +7, +15 | Kept. It saves the wake-up of a virtual CPU |
| Add a goroutine at 1 queued task | +5, −4 | Dropped |
| That, and poll every 50 µs | +5, +3 | Dropped: the peak of batching clients fell by 11% |
| Batches of 24 lookups, so that several goroutines execute reads | −4 | Dropped |
| The client's `epoll` does not wake Go's poller while its loop is busy | −4 | Dropped |

**Wrong guesses:** that the term checks were the bound, that Raft messages and applies should overtake reads, and that the followers' idle time should serve reads.

## The rules

| State | Condition, in the latest 100 ms | Effect |
|---|---|---|
| The loop needs several cores | Its tasks ran for 1.1 times the elapsed time. Those that announce a wait do not count | Goroutines are added at once, and spin |
| The node is saturated | Passes through the queue of at least 4 ms each filled half of the time | Results and answers to checks have `saturated` |
| A replica is saturated | The loop needs several cores, and the replica's calls cost over 6,000 lookups per second and core | Its results have `saturated` |

An earlier second goroutine [costs CPU and gains nothing](event-loops.md#the-median-on-quarter) on a node that one goroutine can serve, hence the first condition.
It was not measured on real machines. The node's excess delay was rejected as the second: it includes a leader's read rounds, so over a long link the
omitted checks would have sustained it. A client keeps a report for 5 s, or until that replica's next reply. The report only selects between two
existing ways to confirm a read, so no clock decides one.

Three 1-core nodes with 20 replicas each and 384 TLS clients, in a closed loop on reserved cores of a busy VM. Alternating runs of 5 s, in thousand calls/s:

| Calls in flight | The client ignores the report | It omits checks |
|---|---|---|
| 384 | 29.3, 28.7, 36.2 | 32.0, 34.7, 45.9 |
| 1,024 | 38.4, 41.8, 39.6 | 37.2, 42.8, 41.4 |
| 1,024, where the first client is that of cc5e1e73 | 42.0, 41.6 | **31.6, 37.1** |

The last row ran first, at a load average of 125. Its loss did not recur in the row above, whose clients differ only in this rule.

## Results

65528ca8, which adds the rules for a loop that needs several cores, against its parent. An idle 32-core VM, 500,000 objects, three alternating runs of 5 s without PostgreSQL:

| Load | Measure | Parent | 65528ca8 | Ratio of the medians |
|---|---|---|---|---|
| 128 independent clients | Thousand calls/s | 34.6, 41.2, 45.1 | 58.2, 49.4, 54.6 | 1.33 |
| | Node CPU per call, µs | 68.6, 59.9, 50.3 | 45.1, 52.9, 48.0 | 0.80 |
| | p99 of all calls, ms | 12.2, 10.4, 8.7 | 6.0, 7.3, 6.4 | 0.62 |
| Batching clients | Thousand calls/s | 102, 111, 121 | 128, 110, 129 | 1.15, but the ranges overlap |

`make bench-postgresql` at 65528ca8, which also has [the prefetches](overlapped-misses.md), on eight reserved cores of a busy VM. Three alternating rounds of 5 s:

| 128 independent clients | cellindex | PostgreSQL | Ratio of the medians |
|---|---|---|---|
| Thousand calls/s | 66.2, 58.6, 53.3 | 22.4, 21.3, 22.9 | 2.61 |
| Server CPU per call, µs | 38.0, 43.3, 49.5 | 122, 127, 119 | 0.35 |

One run each of the fault benchmarks on those cores. Both columns have the new client, and no call failed.

| Measure | Nodes of cc5e1e73 | With these rules |
|---|---|---|
| Slowest GET with a paused leader, ms | 9.7 | 10.1 |
| Slowest GET; PUT with paused proxies, ms | 25; 53 | 17; 27 |
| Slowest call with a dead; a hung leader, s | 0.16; 0.69 | 0.11; 0.74 |
| p99 of other cells; of the same cell in a flood, ms. Both runs are void for their send lag | 41; 39 | 41; 44 |

## What remains

A profile of the three cores with the chosen rules, but without spinning, on the busy VM:

| Part | Share of the cores |
|---|---|
| Idle | 18% |
| Leader: writing replies and Raft messages, of which the kernel has nine tenths | 18% |
| Leader: reading sockets, decoding and admission, and received Raft messages | 13% |
| Leader: executing reads, and prefetching for writes | 15% |
| Leader: evaluating, logging and applying writes | 8% |
| Leader: the rest | 7% |
| Both followers | 21% |

No function of the project has over 2%. A call that shares no packet costs the leader one receive and one send, and on loopback the send includes the delivery and the
client's wake-up. 3.5 times PostgreSQL's rate is about 75,000 calls/s, or 35 µs per call on the 2.6 cores that the nodes can fill, against 38 to 53 in the results above.

The same scheduler does not help the two other gaps, the GET p99 at half of the peak and the CPU per call of 384 clients, whose profile and causes are in
[cache-misses](cache-misses.md#why-the-rest-stays). One cell on three nodes of 2 reserved cores, 384 TLS clients and 8,000 calls/s, with 34 intervals per variant:

| Variant, regardless of the load | Read p50; p99, ms | Node CPU per call, µs |
|---|---|---|
| Unchanged | 0.36; 2.7 | 161 |
| Add a goroutine at 8 queued tasks | 0.35; 3.0 | 148 |
| At 3 | 0.37; 2.9 | 172 |
| At 3, and spin | 0.36; 6.4 | 188 |
| Poll every 50 µs | 0.37; 5.6 | 155 |

## The spin is removed

[The release's figures](final-figures.md#independent-clients) showed 1.2 times the CPU time of 6d4c551 at 65,400 calls/s from 384 clients. Three builds of 92ed51d0 then ran `cpu-per-call`
in turn on an idle 32-core VM, for 7 s each.

| Calls/s | Measure | Both rules | Without the spin | Without early goroutines too |
|---|---|---|---|---|
| 43,800 | Node CPU per call, µs | 171, 145, 157 | 137, 144, 152 | 137, 134, 134 |
| | GET p50, ms | 0.84, 0.74, 0.74 | 0.82, 0.82, 0.91 | 0.91, 0.87, 0.85 |
| | GET p99, ms | 4.9, 4.0, 4.2 | 3.3, 3.5, 4.1 | 3.5, 3.9, 3.5 |
| | PUT p99, ms | 10.2, 8.5, 8.4 | 7.6, 7.7, 9.0 | 7.9, 8.4, 7.7 |
| 65,400 | Node CPU per call, µs | 154, 143, 141 | 125, 128, 135 | 109, 112, 118 |
| | GET p50, ms | 0.89, 0.89, 0.91 | 1.18, 0.94, 1.15 | 1.11, 1.20, 1.22 |
| | GET p99, ms | 7.0, 7.0, 6.2 | 7.0, 4.3, 6.8 | 4.3, 4.9, 7.4 |
| | PUT p99, ms | 24.1, 22.3, 17.5 | 23.2, 10.8, 21.4 | 11.1, 11.7, 25.6 |

The spin (65528ca8) bought a lower median, and about 12% of the peak of 128 clients, with a tenth more CPU time and no better p99. The p99 and the cost matter more, so 04540e14 removes it.
Early goroutines cost another 7 to 14% of CPU time at these rates. They stay, because they raise that peak by a fifth.
