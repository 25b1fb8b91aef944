# A follower's reads under overload

**Problem.** On real 1-core machines a saturated follower held reads for 3 to 7 s, while its admission queue stayed at
milliseconds. An admission batch only requested a barrier. The reads were evaluated afterwards, in a `TaskQueue` that
had no refusal, no expiry and no part in the load signal, and could hold 4,096 reads per account.

It reproduces on loopback with one bucket, 96 clients, and three busy processes on each node's single core. At 30,000
calls/s, these were the last slow reads that the two followers logged:

| Build | Wait for admission, ms | After admission, ms |
|---|---|---|
| With the `TaskQueue` | 1.1, 0.2 | 554, 801 |
| Now | 170, 142 | 0.6, 0.3 |

**Decision.** A follower evaluates reads in their admission batch, as a leader does, and keeps the ranges that each has
read. A read that the barrier affects waits for its application, and then returns to the front of its account's queue,
where it can expire. `TaskQueue` and `Replica.PostTask` are deleted.

That alone would evaluate most reads of a hot key twice. But a barrier is valid for every read that arrived before its
exchange began, and not only for the batch that requested it. So the cell numbers its exchanges, and a call records the
next number when it arrives. Once the store includes the barrier of that exchange or a later one, the call needs no read
set and no exchange. The longer the queue, the fewer reads are evaluated twice. The repeated read uses the same rule.

| Load, with a Zipf exponent of 0.99 for keys | Evaluations that needed no exchange | Of the others, affected | Reads evaluated twice |
|---|---|---|---|
| 6,000 calls/s | 16, 23% | 20, 25% | 20, 24% |
| Closed loop of 1,024 | 32, 26% | 38, 36% | 34, 37% |
| 26,000 calls/s, near saturation | 84, 72% | 52, 47% | 9, 15% |

The two values are the followers, over 2 s of the loopback setup. No barrier lacked its entries in memory.

| Option | Verdict |
|---|---|
| Evaluate after the barrier, and return every read to admission | Not built. The first pass costs nothing, so batches would grow on it and then take many time slices on the second |
| Request the barrier before admission | Not built. Reads would wait for it outside of the memory limit |
| Order arrivals and exchanges by the monotonic clock | A counter needs no assumption, and has no ties on simulated time |

`BenchmarkOverloadedBucket` on an idle machine, three alternating runs each:

| Build | Closed loop, thousand calls/s | CPU per call, µs | Successes at 1.5 times that rate, thousand/s |
|---|---|---|---|
| With the `TaskQueue` | 73, 76, 86 | 42, 40, 35 | 92, 95, 100 |
| Now | 90, 80, 79 | 34, 38, 39 | 95, 96, 93 |

The rates are equal within their range. With the busy processes, on a shared machine, 24,000 offered calls/s gave 24.1,
24.0 and 21.0 thousand successes before, and 20.3, 23.7 and 21.4 now. Four of those six runs were void for send lag.

With a quarter of listings, 12,000 offered calls/s gave 12.0 and 11.4 thousand successes before, and 10.3 and 11.6 now; all
four runs were void for send lag. Slow reads had spent 1.5 to 2.7 s after admission, and now at most 29 ms. So the change
bounds the delay and makes it visible, but it adds no capacity, and may cost some near saturation.
