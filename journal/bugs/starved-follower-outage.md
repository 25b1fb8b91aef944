# Clients sent reads to the starved follower that their leader was waiting for

**Case:** `starved-follower-outage`.

An independent tester of overloads killed one follower and limited the other to a few percent of a core, at 5,000 calls/s of 64 clients. Reads that only the
leader answers failed no call, and GETs failed a quarter of all calls.

**Cause.** The wait for the follower made the idle leader hot. Clients then sent that follower a third of their reads, their hedges, and calls to forward as a proxy.
It was prompt whenever those clients had left, so it offered itself again. The leader also assumed an offer every 1.5 s, until the next refusal arrived.

**Fix.** [One choice of the replica](../replica-choice.md) keeps the reads away. A node that was delayed offers nothing for 10 s, and one that has declined in
that time gets no client before it has made an offer.

| Follower's share of a core | Before: failed of 76,000 | The client's fix | And that of proxies |
|---|---|---|---|
| 4% | 0, with a p50 of 591 ms | 0; 49 ms | |
| 3% | 19,284 | 0; 64 ms | 0; 50 ms. The final code had 0, 0 and 0, with 56 to 66 ms |
| 2.5% | | Even leader-only reads failed 6,536 of 52,000, with 15,243 proxied calls | 0; 61 ms |
| 2% | | | 0; 73 ms |

Leader-only reads, which have no remedy, had a p50 of 41 to 66 ms in those runs. Each cell is one run unless it lists more.

**Cost.** A node with one delay of 40 ms is no proxy for 10 s. On three saturated nodes that removes nearly all proxies, with no loss of goodput. A hot cell among many
slow nodes was not measured.

**Tests.** `TestClient_SendsFewReadsToTheFollowerThatItsLeaderWaitsFor` and `TestNodeThatWasRecentlyDelayedForwardsNoCall` failed before.
