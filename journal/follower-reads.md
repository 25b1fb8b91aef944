# Follower reads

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
