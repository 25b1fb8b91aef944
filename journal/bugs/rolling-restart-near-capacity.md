# Open: a rolling restart near capacity still fails calls

**Cases:** `rolling-restart-near-capacity`, `restarted-node-read-queues`. **Found by** the benchmarks of [leader-return](../leader-return.md).

Four nodes with 12 cells had a quota of 15% of a core each, and 48 clients sent 20% PUTs. At 20,000 calls/s none failed yet, with a p50 of 0.27 s. The builds ran
side by side. The new one has [the choice of a replica](../replica-choice.md), [the evacuation](hot-node-declines-leaders.md) and other changes.

| Calls/s | Failed calls: 05b57e44 | def6c8e9 | Node-seconds with a read queue over 1 s: 05b57e44 | def6c8e9 |
|---|---|---|---|---|
| 14,000 | 40,293; 18,409 | 253; 0 | 85; 72 | 15; 5 |
| 17,000 | 84,877 | 16,941 | 92 | 37 |

**Cause of the rest.** At 17,000 calls/s, the three other nodes have less capacity than the load. A node was away for 4 to 5 s, 3 of them for its replay at that quota,
and then had to catch up. The failures began a few seconds after each stop and lasted for up to 12 s. The 253 were not examined. Nor was it checked which
nodes had the remaining queues.

A related case showed in a zone's loss on 48 machines. The only other voter was starved, and won an election 1.6 s after the healthy one, without any transfer.
Probably its silence had ended the healthy leader's term. It then kept the leadership with a queue of 2 s, because a queue is no cause for a transfer. No fix was attempted.

**Tests.** These stay `failures-near-capacity`, with `TestKnownIssueReducedCapacityFailsCalls` and `TestKnownIssueReplicaDoesNotReportTheOverloadOfItsNode`.
