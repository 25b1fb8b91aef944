# Messages and syncs per write

**Problem.** The Raft library sends eight messages for a lone proposal. A message or a sync costs around 100 µs of CPU, several
times the rest of a write, and a typical cell gets 600 writes/s, so entries do not fill by themselves.

Commit 16cd7ad has every variant below behind environment variables.

## Counts

Simulated clock, a fixed round trip of 3 ms, instant syncs, Poisson arrivals, one run of 3,000 writes. Latency is measured at the leader.

| Variant | 600 writes/s: messages, syncs per write | p50 / p99 ms | 3,000 writes/s: messages, syncs | p50 / p99 ms |
|---|---|---|---|---|
| 16 entries in flight | 4.06, 3.00 | 3.0 / 3.0 | 3.98, 2.97 | 3.0 / 3.2 |
| 4 | 3.94, 2.90 | 3.0 / 4.2 | 1.74, 1.29 | 3.3 / 4.5 |
| 2 | 3.19, 2.35 | 3.2 / 5.5 | 0.91, 0.67 | 3.7 / 4.9 |
| 1 | 2.09, 1.52 | 4.4 / 6.0 | 0.47, 0.34 | 4.5 / 6.0 |
| 2, with separate commit notices | 6.38, 2.37 | 3.2 / 5.4 | 1.78, 0.66 | 3.8 / 4.8 |
| 2, slower follower deferred by 10 ms | 2.03, 1.75 | 3.1 / 5.3 | 0.55, 0.49 | 3.8 / 5.0 |

## Processes on loopback

Three nodes of 2 cores, 8 cells, `standard` at 9,000 calls/s, three runs at 238817e. The host was busy, and the latencies varied more
between runs than between variants. Non-idle time of the six cores:

| Variant | µs per call |
|---|---|
| 2 entries in flight | 305, 312, 325 |
| 1 entry | 267, 285, 319 |
| Commit notices | 304, 326, 344 |
| Followers apply each entry at once instead of every 100 ms | 290, 316, 367 |
| Deferred follower, first version | 276, 283, 336 |
| Reads confirmed by the leader instead of the client | 298, 346, 355 |
| Reads under a lease | 281, 291, 310 |

All ranges overlap the first, so none of these is proven here. On one saturated cell, 1, 2 and 4 entries in flight were equal too:
82,000–87,000, 84,000–88,000 and 81,000–92,000 PUT/s.

## Real machines

`small` layout, 37,500 calls/s, single noisy runs of 15 s on nodes that were 75 to 85% busy, some shortly after a restart. The
deferred follower is its first version.

| Reads confirmed by | Variant | GET p50 / p99 ms | PUT p50 / p99 ms | Process µs per call |
|---|---|---|---|---|
| Leader | 2 entries | 12.5 / 78 | 15.9 / 83 | 234 |
| Leader | 2 entries, deferred follower | 16.8 / failed calls | 21.5 / failed calls | 249 |
| Leader | 1 entry, deferred follower | 12.0 / 45 | 15.9 / 54 | 231 |
| Leader | 1 entry, warm | 12.9 / 46 | 18.6 / 60 | 214 |
| Client | 1 entry | 8.8 / 51 | 14.8 / 67 | 229 |
| Client | 1 entry, deferred follower, warm | 6.2 / 22 | 12.0 / 37 | 216 |
| Lease | 2 entries | 5.8 / 31 | 14.7 / 50 | 238 |

## Decision

- Commit notices travel on later messages. That halves the messages and delays nothing that a client waits for.
- One entry is in flight, and a second once 16 commands wait. It costs 0.4 round trips at the median and saves a third of the messages
  and syncs, which is what the real nodes ran out of. The 16 was not tuned. Once 128 wait, up to eight are in flight
  ([tail-latency.md](tail-latency.md)).
- No deferred follower. It makes every write depend on one follower's tail, and the real runs had both its best and its worst result.
  Its first version saved nothing at 3,000 writes/s: with two entries in flight the preferred follower changed with every response.
- No lease. It trusts a clock, rules out the election right after a closed connection, and its one run was about equal to the best with the
  [client's term check](read-confirmation.md).

The leader's own read confirmation replaces the library's ReadIndex, which broadcasts a heartbeat for each request. It is a round
number on every append, heartbeat and response, so it needs messages of its own only when no append is leaving.
