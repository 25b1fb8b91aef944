# Tests that failed now and then

Four have their own entries: [a bug of the product](backup-problem-after-outage.md), and the tests of
[Prometheus](prometheus-test-timeout.md), [backup repairs](blob-repair-test-leader.md) and
[`dev`](dev-test-readiness.md).

`TestRestoreIsExactAroundAShortClockJump` failed once, and its output is lost. It passed 120 further runs, and 20 minutes of runs under load.
