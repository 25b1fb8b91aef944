# `status` called a cell on a slow network unavailable

**Case:** `slow-network-status`.

An independent tester of the core delayed all round trips between nodes to 2.4 s. Between two successful PUTs, `status` printed
`UNAVAILABLE: 0 of 1 cells serve, 0 of 3 nodes answer`.

**Cause.** A node had 2 s for its report, while a cell keeps its leader with round trips of up to 5 s.

**First attempt, undone.** If a cell seems not to serve and one of its voters has not answered, the observer asked the silent nodes again, for 5 s or half of
the caller's remaining time. The control leader's own rounds keep their 2 s.

That fixed the case, but a real outage then took 7 s instead of 2 s to report. A second tester showed two regressions. With two voters paused, the
scrape of the region's metrics timed out, so `CellindexCellUnavailable` fired after 34 s instead of 24 s (`region-scrape-times-out`). During a failover, `status` merged reports
that were 7 s apart, and printed a state that never existed (`status-stale-after-failover`). Both follow an ordinary pause, which is far more common than such round trips.

**Options, not built.**

| Option | Why not |
|---|---|
| A longer first timeout | It slows every `status` during the pause of one node |
| Reading the observer's own report locally | The other voters are still missing |
| The round trip that the observer's replicas measure | It is unknown on a spare node |
| The duration of gossip calls | They time out after 1 s, so they measure nothing above it |
| Waiting while the node's own calls still arrive | A one-way partition would cause the long wait |
| Asking through another node | It does not help if all links are slow |
| Pinging every node all the time | A million connections with 1,000 nodes, for a rare fault |

**Decision.** During its first 2 s a slow link and a partition look the same, so no wait within one `status` can separate them. The evidence has to be
older than the call. A gossip call that times out, or a report that takes 1 s, starts a probe of that node: two consecutive health checks of at most 5 s each.
Only if both succeed and both take at least 1 s does the node get its round trip in addition to the 2 s. A silent node fails the probe, and a node that
resumes from a pause answers the second check at once, so neither lengthens a later `status`. With one check instead of two, the `status` after a pause took 4.07 s.
A healthy region sends no probe. A node that has not been probed gets the longest measured round trip, because the observer gossips with only some nodes.
Scrapes wait at most 4 s for reports and then 0.75 s for the operations, within Prometheus's 5 s. The control leader's rounds are unchanged.

**Wrong guess.** The probe first used `transport.MaxRoundTrip` as its timeout, taking it for the cells' 5 s. It is 3 s, and the scrape test failed at 3.9 s.

**What remains.** `status` is wrong until a probe has ended, which is about 1 s and two round trips after a link has become slow. An observer that does not gossip with any slow
node needs one earlier `status` or scrape. A node to which the observer has no connection yet stays unreachable, because none can be opened above 2 s.
Reports of slow and fast nodes are up to one round trip apart.

**Tests.** `status_timeout_test.go` in the simulation. The expected failure called `status` at the instant at which the links became slow. That contradicts
`TestStatusReportsASilentCellWithinTheReportTimeout`, so the assertion that replaces it starts 10 s later. It failed before the fix too.

**On real processes.** One run on a busy machine: six data nodes, three control-only nodes and three idle cells, without TLS, with automation paused. Each node advertised a
loopback proxy that delayed both directions of the connections to it. The command reached its endpoint directly. Times count from the start of each phase.

| Phase | `status` | Duration |
|---|---|---|
| Every round trip becomes 2.5 s | 0 of 9 nodes at 0 and 2 s; healthy in all six calls from 8 s on | 2.0 s, then 2.5 s. A scrape took 4.0 s |
| It rises to 3.5 s | Healthy at 5, 13 and 22 s | 3.5 s. A scrape took 4.3 s |
| The delay ends | Healthy | At most 33 ms, from 4 s on |
| One node gets 2.5 s | That node unreachable at 0 and 6 s; healthy at 12 s | 2.0 s, then 2.5 s |
| Two voters of a cell are also paused | Those two unreachable, and their cell unavailable. At 0 s also a cell whose leader was one of them | 3.8 and 4.5 s, then 2.5 s |
| The delay ends, and the pause continues | The same two and their cell | 0.8 s, then at most 38 ms |

## Second fix

An independent tester refuted the claim that the remainder has no fix. Within 2 s a slow and a dead link look alike, but `status` need not state the outage as a fact. And a node
without a connection stayed unreachable only because of a constant timeout.

**The statement.** A cell without a leader's report has `may_serve` if its silent voters, with those that follow one of them, are a majority. The headline then reads
`UNAVAILABLE OR UNREACHABLE: 0 of 1 cells serve and 1 more may`, and the problem names both causes. `health`, the problem's code and severity, the metrics and all timeouts of a
report are unchanged, so a real outage is reported and alerted as early as before. A new value of `health` would have hidden outages from scripts.

**The connection.** If the node's pool has no open connection, the probe opens one in a second pool, which allows round trips of 5 s. Reports over a slow link use it. A report that
fails at once now starts a probe too, because calls do so after a connection attempt has timed out. A longer timeout for every connection would delay the return of a healed network.

**Cost.** A real loss of most voters has the same two-sided text, also if their ports refuse connections. Links that stay slow still raise the alert if no probe ends within
its 15 s. Each `status` or scrape makes one more connection attempt to a dead node. Without a connection, the probe takes five to seven round trips.

**Tests.** `TestStatusSaysThatACellMayServeJustAfterItsLinksSlowDown` replaces the expected failure. `TestStatusOpensConnectionsOnASlowNetwork` has round trips of 2.4 and 4.5 s,
without TLS. This fix was not run on real processes.
