# Pacing the clients of a congested node

> **Superseded** by [request-path](request-path.md), and then by [proxies](proxies.md).

**Problem.** With 32 to 44 clients almost every call has its own packet each way, and a packet costs about 57 µs in the
tunnel of the test machines. The first pacer ([real-machines.md](real-machines.md)) inferred congestion from TCP's queueing delay. That
signal was wrong in both directions: network jitter raised GET p50 from 5 to 10–15 ms on nodes that had idle time, and a
1-core node that was falling behind still acknowledged packets promptly, because the kernel does that.

Two rigs reproduce the large layouts cheaply. **A** is `small` with 32 client processes, and has the packets per node of
`dense`. **B** is one cell on three 1-core machines with 44 clients, 3 million objects and 14,000 calls/s: the hottest cell
of `wide`. Runs last 10 s, and latencies are those of a quarter of the clients. Steal time reached 60% of a core on A and 25% on B.

## What the best interval is

Fixed intervals between a client's frames, one run each on B:

| Interval; reply delay | GET p50 / p99 ms | PUT p50 / p99 ms | Leader's packets in per second | Its mean scheduling delay |
|---|---|---|---|---|
| By TCP's queueing delay | 92 / 235 | 83 / 344 | 2,620 | 3 to 4 ms |
| 20 ms; 10 ms | 502 / failed calls | 3,129 / failed calls | 3,060 | 14 to 17 ms |
| 40 ms; 20 ms | 44 / 118 | 40 / 107 | 2,320 | 0.4 to 0.8 ms |
| 40 ms; none | 62 / 249 | 52 / 119 | 2,400 | 1.1 to 1.4 ms |

Waiting longer halved the latency. The Go runtime's scheduling delay separates the good state from the bad by a factor of 20,
costs nothing to read, and includes time lost to other processes and to the hypervisor. So the node now measures it, and puts
the interval in its replies. The node falls off a cliff when the interval is too short, so the interval doubles and decays slowly.

## The controller

| Version | B at 14,000 calls/s, warm | A, GET p50 / p99 ms |
|---|---|---|
| At most 48 ms, 800 frames/s per core always allowed, replies wait half an interval | Calls failed in 3 of 4 runs with varied settings | 11.3 / 51 and 6.7 / 26 |
| … threshold 0.7 ms instead of 1.5 | | 12.5 / 35 and 7.6 / 27 |
| … 3 ms | | 7.3 / 28 and 5.7 / 26 |
| At most 100 ms, 400 frames/s, a whole interval, threshold rising with the interval (chosen) | No failed call in 6 runs; GET p99 132 to 222 ms | 5.8–6.2 / 28–30 |

The last row also has low-priority compactions, so its gain on B is not isolated. A is insensitive to the threshold. A node with
one or two clients is never paced, since the interval is at most the number of connections divided by the allowed frame rate.

## What remains

Under the load of A, an ICMP echo to a node had a p99 of 7 to 13 ms, against 4 to 6 ms for an empty call without load. That alone
exceeds 1.5 times the floor, and a GET waits for the slower of two such exchanges. On the busiest node, the tunnel and the
kernel's disk threads took 1.3 of 4 cores, and the process 1.5.

Tried without a clear gain: transparent huge pages for the whole machine (p99 62 to 38 ms in one pair, 58 in the next run).

Process CPU of A's busiest node with one feature changed at run time, three alternating runs, in percent of a core. The latencies of these runs were lost.

| Default | Reads bypass the row cache | Listings bypass the range cache | Always two entries in flight |
|---|---|---|---|
| 132, 133, 129 | 142, 140, 136 | 127, 133, 128 | 129, 130, 125 |

At 2,300 calls/s per cell the row cache saves 6%, and the other two make no measurable difference.

[hot-cell.md](hot-cell.md) later replaced the doubling by a proportional step.
