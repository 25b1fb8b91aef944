# `status` called a cell on a slow network unavailable

**Case:** `slow-network-status`.

An independent tester of the core delayed all round trips between nodes to 2.4 s. Between two successful PUTs, `status` printed
`UNAVAILABLE: 0 of 1 cells serve, 0 of 3 nodes answer`.

**Cause.** A node had 2 s for its report, while a cell keeps its leader with round trips of up to 5 s.

**Fix.** If a cell seems not to serve and one of its voters has not answered, the observer asks the silent nodes again, for 5 s or half of
the caller's remaining time. The control leader's own rounds keep their 2 s.

**Cost.** `status` takes up to 7 s instead of 2 s while a cell is down and a node is silent, which is within the console's 8 s. A node whose
connection is known to have failed adds no wait.

**Options, not built.** A longer first timeout would slow every `status` during the pause of one node. Reading the observer's own report
locally leaves the other voters missing. The round trip that the observer's replicas measure is unknown on a spare node.

**Limit.** A node cannot open a connection whose round trip exceeds 2 s, so the observer needs open ones.

**Test.** `TestStatusWaitsForSlowNodesBeforeItCallsACellUnavailable`.
