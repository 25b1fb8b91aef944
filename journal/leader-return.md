# Leaders in a rolling restart near capacity

**Problem.** At 65% of saturation on four 1-core nodes, a rolling restart and a rebuild [failed calls](capacity-evidence.md) in one of three runs.

## Causes in the logs

| Cause | Change |
|---|---|
| One refused transfer excluded its destination from every cell for 20 s, also after its restart. Two evacuations then sent 9 of 12 leaders to one node, and the rebuild after them failed 3,610 calls | A refusal in an evacuation delays only that replica, for 2 s at first. A restart ends a node's backoff |
| A restarted node got no leader for 10 s | It takes leaders after 3 s from nodes with twice its excess delay. Equally slow nodes keep the 10 s, and so does a node that has crashed after an early transfer |
| The next node stopped every 4 s, while the previous one was still slow and led nothing | `maintenance end` waits up to 10 s while the node has under 60% of its share of leaders and a leader of its cells is slow |
| A node with a hot replica declines every leadership. Some evacuations ordered no transfer, probably for that reason, and SIGTERM then sent 4 or 5 leaders to one node | [Fixed later](bugs/hot-node-declines-leaders.md) |
| A restarted node without leaders had queues of 1 to 5 s for the reads of other nodes' cells | [Narrowed later](bugs/rolling-restart-near-capacity.md) |

A refusal by `maintenance begin` was rejected: it would stop existing scripts, and urgent maintenance. `--no-wait` and the API therefore skip the wait.
`bootstrapGracePeriod` is unchanged: in the one rebuild that was examined, all nine replicas began within 1 s of the elections.
Cells with a learner are still not rebalanced, because a transfer would restart the copy.

## Measurements

`near-capacity -events restart,rebuild -objects 500000`, alternating runs on an idle 32-core VM. The changes were not timed separately.

| Rolling restart | Before | After |
|---|---|---|
| Saturation rate, thousand calls/s | 110, 153, 158 | 167, 149, 161 |
| Failed calls | 0, 0, and a run in which a cell refused a permit | 0, 0, 0 |
| p99, ms | 616, 1,191 | 752, 94, 193 |
| Maximum, ms | 2,044, 2,872 | 2,305, 404, 603 |
| Duration, s | 18, 18 | 53, 57, 58 |

The longer duration dilutes the p99, and shows that most waits lasted their whole 10 s: the early return rarely sufficed.
**The rebuild was not measured after the change,** because the runs reached their time limit.

On shared hardware with 2 million objects, two earlier versions with a weaker wait failed 19,965 and 0 calls in the restart, and 114,954 and 75,908 in
the rebuild. The unchanged code failed 0 and 0, and 3,610 and 0. Those runs are not comparable: their steady p50 was 47 to 49 ms, against 3 to 10.
