# Long round trips prevented elections

**Cases:** `known-j21-slow-network`, J21.

**Found by** the simulations of [routing](../routing.md), and reproduced by an independent tester of histories.

**Symptom.** With round trips of 1.8 s between nodes, the leader was killed, and 10 of 10 PUTs failed after 20 s.

**Causes.** Every timeout was a constant.

- Campaigns are 30 ms apart, so both survivors granted each other's pre-vote, became candidates and split the vote.
- A candidate campaigned again after 0.7 s, before its votes arrived.
- A winner stepped down after 0.8 s, before the first response to its first append.

**Fix.** A replica pings the voters before each campaign, and for as long as a majority takes 0.3 s or more. That round trip extends the
timeouts. Of two pre-candidates, the one with the higher replica ID ignores its grants for two round trips, once per term. Leases and
reads are unchanged: a promise counts from the leader's send time, and no result depends on these timeouts. The previous release answers
the same pings, so this needs no protocol version.

| Rejected option | Reason |
|---|---|
| Double the timeouts after each failed election | A partition or a lost majority fails elections too, and would delay the next failover. It also needs several failed elections to reach 2 s |
| Use the leader's round trips | A candidate has none, and one slow leader would extend its followers' timeouts |
| Scale the 30 ms between campaigns | The first campaigns start before any measurement has returned |

**Cost.** Two pings per campaign, and per heartbeat while round trips are long. Such a network detects a silent leader one round trip later.
The timeout of a dial stays 2 s.

**Tests.** `internal/replica/slow_network_test.go` and `TestFailoverSucceedsWithLongRoundTripsBetweenNodes`. The expected failure that
the latter replaces gave each PUT 5 s, which is less than the four round trips of up to 4 s that an election and a write need. It gives
20 s, as the tester's case does, and fails without the fix.

## Rare failures of the test

It failed 1 of 48 runs with the race detector, and 6 of 225 at 404d087 without. There were two causes.

| Failure | Cause | Change |
|---|---|---|
| One to three PUTs exceeded 20 s | The new leader refused each client's first attempt through the log, only to return its time. With the wait for the entry in flight, that is up to two more round trips | It refuses an attempt of another clock at once. None of 320 runs then failed in this way |
| 16 to 149 PUTs, in 5 of those 320 | The new leader left as slow, for a follower whose median round trip predated the fault. The third voter was dead, so the successor had the same link | A round trip is no cause for a transfer while every majority includes the leader |

After both, 2 of 360 runs failed. Their election took two terms, presumably because a round trip exceeded the one that the winner had measured. That is open.
