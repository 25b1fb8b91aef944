# Tests that failed now and then

One such failure was [a bug of the product](backup-problem-after-outage.md), and has its own entry.

| Test | Symptom | Cause | Change |
|---|---|---|---|
| `TestStatusAndPrometheusNameTheCauseOfAnIncident` | One timeout while waiting for Prometheus | A guess, never reproduced: the test required two log lines of separate goroutines in one order | It accepts either order |

At a load average near 100 on 32 cores, `TestLeaderRepairsEachKindOfBlob` timed out in 3 of 18 cases, while it waited for the upload of a damaged
table under its old name. With nine regions on one core, three cases did so again. In the log that was read, the balancer had transferred the leadership
just before. The new leader has other tables, so it took a new snapshot and reported the earlier one as damaged, as the manual says. The test was wrong to
assume one leader. It now pauses the balancer, with the same assertions, and passed 54 of 54 cases on one core.

`TestRestoreIsExactAroundAShortClockJump` failed once, and its output is lost. It passed 120 further runs, and 20 minutes of runs under load.

`TestDevRegion` got one 503 from `/readyz` at a load average of 220. The failure's text is lost, so this is from reading the
code: `dev` returns once every cell serves, which needs only a majority, and `/readyz` rightly answers 503 while the node's own
replica knows no leader. The test was wrong. It now accepts a 503 with exactly that reason for up to 10 s.
