# Which adaptive rules still pay, and when a replica stops being hot

**Problem.** Buckets split now, so the remedies for a hot cell might be dead code. On 99 real 1-core machines with 40 clients, a build without proxies was even better: a GET p50 of
5.3 ms against 7.6, and 236 µs per call against 264. With proxies, 37% of all calls used one, and 25 to 33% were follower reads, on cells with only 2,300 calls/s.

## Each rule alone

One key cannot be split, and a split takes 10 s or more. So these runs have one cell and no automation. They are from ten otherwise idle cores of a busy VM.

The cell's three replicas shared one core. Three more nodes had a core each and accepted 9,000 calls/s instead of 600, to stand for the many nodes of a region. 768 clients with TLS
kept 1,536 calls in flight. Single runs of 4 s, in thousand calls/s:

| Variant | GETs, nearly all of one key | The standard mix |
|---|---|---|
| All rules | 45.8 | 25.1 |
| No proxies | 24.7 | Calls failed |
| No proxies, and no paced frames | 21.5 | 7.1 |

One client with 1,024 calls in flight, three nodes of 2 cores, two runs of 3 s:

| Variant | Thousand calls/s | Client CPU, µs |
|---|---|---|
| All rules | 107, 110 | 24, 23 |
| A busy client does not spread its reads | 63, 57 | 31, 33 |
| No submission stack | 74, 71 | 29, 31 |
| No writer goroutine for a busy session | 101, 106 | 26, 24 |
| No goroutine for a large reply, which exists for the latency of the replies behind it | 111, 106 | 22, 23 |
| No frame window | 107, 108 | 25, 24 |

The frame window acts below the peak. One client, two runs of 4 s:

| Load | GET p50 with it, ms | Without | Client CPU with it, µs | Without |
|---|---|---|---|---|
| 10,000 calls/s to one cell | 0.71, 0.69 | 0.67, 0.63 | 109, 109 | 114, 111 |
| 30,000 to eight cells | 1.11, 1.02 | 1.53, 1.41 | 56, 60 | 63, 66 |
| 15,000 to eight cells, round trip of 2.3 ms | 5.07, 4.77 | 4.40, 4.40 | 61, 64 | 71, 72 |

**No rule was deleted.** Each gains in the case for which it exists. The window explains only about 0.5 ms of a dense client's [second round trip](term-checks.md#one-client-with-a-high-rate).
Both [ways to forward](connection-health.md) therefore remain too. Sixteen constants that paced the client's repetitions became five, with the same values.

## The remedies never ended

A replica became hot at a cost of 1,000 lookups per second and core and a delay of 40 ms, and stayed so until the cost fell. One cold start or stall therefore gave a busy
cell proxies, paced frames and reads of two round trips for good, although it could serve its calls directly. That explains the real machines' steady state, but was not confirmed there.

The delay under the remedies does not show whether they are needed: with proxies, the overloaded cell below had a median of 3 ms. Only a trial does.

| Option | Result |
|---|---|
| End 1 s after the delay | An overloaded cell would oscillate every second |
| The same, and after a prompt relapse stay hot for 4, 16 and then 64 s | Below. Each trial delays the calls of an overloaded cell by 0.2 to 0.6 s |
| **The same, with no trial above 6,000 lookups per second and core** | That is about what a core serves unbatched. Such a cell behaves as before |

The layout of the first table at fixed rates above its capacity without proxies. The p99 in ms of each 2 s, after a warm-up of 3 s:

| Load | Rule | p99 | Failed calls, all in the first 4 s |
|---|---|---|---|
| One key, 27,000/s | Hot until the cost falls | 1,850, 90, 43, 40, 18, 16, 11, 47, 35, 6 | 4 |
| | Trials | 245, 12, **240**, 18, 23, 13, 4, 13, 16, **628** | 0 |
| | **Trials below 6,000** | 3,174, failures, 591, 14, 43, 6, 83, 6, 13, 13 | **1,006** |
| The mix, 9,000/s | Hot until the cost falls | 2,214, 331, 82, 13, 37, 31, 64, 12, 26, 22 | 48 |
| | Trials | 2,085, 312, 152, 74, **514**, 171, **288**, 16, 60, 16 | 26 |
| | **Trials below 6,000** | 28, 19, 25, 26, 8, 18, 16, 56, 23, 117 | 0 |

The first seconds vary widely from run to run, probably while 768 clients connect to their proxies. The last rule does not differ from the first until
a leader at this cost has been fast for 1 s, but a follower can cool down earlier. At 30,000 and 12,000 calls/s, 15,497 and 19,548 calls failed under the old rule, and 305 and 12,444 with trials.

A read on a hot replica or a follower still takes two round trips. A term check would add a packet where packets are the limit, and a hot leader's reads share its rounds.
