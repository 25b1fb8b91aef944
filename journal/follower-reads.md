# Follower reads

> **Superseded in part:** the protocol, by [quorum-reads](quorum-reads.md); the trigger, by [proxies](proxies.md).

**Problem.** A bucket lives in one cell, and the leader does all of its reads. When that leader is saturated, the followers only
apply writes.

**Design.** A follower asks the leader for its applied index, once per batch, and reads after applying it. With three voters the two are a
majority, so the leader asks nobody else. The answer also serves as a commit notice.

One cell on three nodes of 2 cores, 20,000 objects in one bucket, closed loop with 1,024 calls in flight, three alternating runs of 3 s.

| Prototype (39bf945), quiet machine | Leader only: calls/s | µs per call | With followers: calls/s | µs per call |
|---|---|---|---|---|
| `standard` mix | 83,000–95,000 | 26–30 | 124,000–141,000 | 27–31 |
| LIST | 12,400–13,900 | 100–131 | 39,300–41,300 | 105–114 |
| GET | 182,000–203,000 | 5.6–6.4 | 190,000–209,000 | 8.0–9.0 |

GET gains nothing, probably because the single generator was the limit: the three nodes together used only 1.2 cores.

| Final version (6f923cc), heavily loaded machine | Leader only: calls/s | With followers: calls/s |
|---|---|---|
| `standard` mix | 27,200–28,500 | 35,000–40,600 |
| LIST | 5,500–6,900 | 7,700–11,200 |

The prototype had two faults that its benchmark could not show. It read on goroutines of its own, outside admission control, so a hot cell
could have taken the followers' nodes from their other cells. And it reported the leader's applied index, which briefly trails the leader's
store, so a follower could have missed a write that a read on the leader had just returned. The final version waits before admission, and
uses the last entry that was queued for the store.

**Decision.** `client.Config.FollowerReads`, off by default. Below saturation it turns a read of one round trip into two, and it puts the same
data in three caches. The balancer samples calls on leaders, so it underestimates a bucket that is read this way.

## On by default while the leader is busy

An option does not help a region whose hottest cell overloads a 1-core leader, so the leader now asks for follower reads itself. One cell on
three 1-core machines failed most calls at 8,000 calls/s before, and none at 14,000 with this and direct log writes (one run each).

| Trigger | Outcome |
|---|---|
| The client's calls in flight | Not built: it depends on the number of clients, not on the leader's load |
| The leader's execution time | Not built: spreading the reads ends the condition, so it oscillates |
| That time, scaled up by the reads that clients report to have sent elsewhere | Latched on 4-core nodes after a cold start. Wall time includes preemption, and small batches made followers slower: GET p50 rose from 5 to 15 ms |
| The same, and at least 4,000 lookups/s per core (chosen) | Ordinary cells stay on the leader |

The reported reads also correct the balancer's estimates. Round robin gave way to the fewest calls in flight, which accounts for the
leader's writes and for unequal machines.

One bucket of 3 million objects on 4-core virtual machines, 32 clients, two alternating runs, p99 in ms:

| Calls/s | Leader only: GET; PUT | Default: GET; PUT |
|---|---|---|
| 12,000 | 27, 24; 40, 37 | 22, 20; 21, 22 |
| 25,000 | 172, 163; 177, 177 | 36, 27; 43, 35 |

## The client became the limit

With three replicas answering, the servers were 45% idle and the client waited 4 s per second for the mutex of the cell's session.
3 × 2 cores, 200,000 objects, three alternating runs on an otherwise idle machine whose host was busy during the first pair:

| Change | Workload | Before, calls/s | After |
|---|---|---|---|
| Submitters leave their calls to the mutex's holder, and replies share an acquisition (619da7d) | `standard` | 33,500, 90,900, 101,300 | 57,500, 125,400, 128,100 |
| | 90% GET | 62,500, 130,900, 135,700 | 205,400, 206,700, 230,900 |
| Large replies are decoded on their own goroutines (a131d26; one run each on a busy machine) | LIST | 27,500 | 37,400 |
