# `status` called a cell on a slow network unavailable

**Case:** `slow-network-status`.

An independent tester of the core delayed all round trips between nodes to 2.4 s. Between two successful PUTs, `status` printed
`UNAVAILABLE: 0 of 1 cells serve, 0 of 3 nodes answer`.

**Cause.** A node had 2 s for its report, while a cell keeps its leader with round trips of up to 5 s.

**Attempt, undone.** If a cell seems not to serve and one of its voters has not answered, the observer asked the silent nodes again, for 5 s or half of
the caller's remaining time. The control leader's own rounds keep their 2 s.

That fixed the case, but a real outage then took 7 s instead of 2 s to report. A second tester showed two regressions. With two voters paused, the
scrape of the region's metrics timed out, so `CellindexCellUnavailable` fired after 34 s instead of 24 s (`region-scrape-times-out`). During a failover, `status` merged reports
that were 7 s apart, and printed a state that never existed (`status-stale-after-failover`). Both follow an ordinary pause, which is far more common than such round trips.

**Options, not built.** A longer first timeout would slow every `status` during the pause of one node. Reading the observer's own report
locally leaves the other voters missing. The round trip that the observer's replicas measure is unknown on a spare node.

**Tests.** `TestKnownIssueStatusCallsACellOnASlowNetworkUnavailable`, and `TestStatusReportsASilentCellWithinTheReportTimeout`, which failed with the
attempt.
