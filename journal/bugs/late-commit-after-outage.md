# A generated deadline that outlasted its call

**Case:** `late-commit-after-outage`.

**Found by** an independent tester of the clients.

**Symptom.** After a cell's outage of 45 s, a DELETE with a timeout of 1 s was delayed by the network. It committed 34 s after its call
had ended, and removed a later PUT.

**Cause.** The client extrapolated span time from its last reply, but that time stands still while a cell has no leader.

**Fix.** Each reply names its clock: one term with one time offset. Each attempt carries the end of its call by the clock that the client
last saw, and a leader executes it only under that clock and up to that time. Otherwise it returns its own clock, and a client that is
still waiting tries again. The commit deadline stays fixed once an attempt may have committed, because it sets the retention.

| Option | Verdict |
|---|---|
| The node compares the deadline with the call's timeout | Rejected: it cannot know how long the network has held the request |
| The client extrapolates only from a recent reply | Rejected: most writes of a large region would take two round trips |
| A retry lowers its commit deadline | Rejected: beside a node of the previous release, the first attempt could outlive the result |

**Cost.** About 18 bytes per mutation and 10 per reply. After a change of leader, a client's pending mutations of a span take one more round
trip. Both the client and the node must have this release.

**Tests.** `TestAttemptIsExecutedOnlyUnderItsClockAndDeadline`, `TestClient_EachAttemptExpiresWithTheCallByTheClockThatItNames`.
