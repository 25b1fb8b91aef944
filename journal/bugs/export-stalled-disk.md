# An export waited for a disk that had stalled

**Found by** the developers, after [the same fault in imports](import-stalled-leader.md).

**How it showed.** On a simulated disk that blocks reads, an export neither ended nor failed. A disk that blocks only writes, as `fsfreeze` does,
did not affect it.

**Cause.** No context interrupts a read, the handler waited for it, and the node still answered keepalives. An export has no timeout, because it
can be long.

**Fix.** The handler answers `UNAVAILABLE` once its node has for 5 s neither led the cell, nor read a version, nor waited for the caller. Before the
first page, the client continues at the next leader. Later it fails with that message. The task keeps its slot until the read returns.

| Option | Decision |
|---|---|
| End with the leadership, as an import does | Rejected: an export outlives a failover and a drain |
| A timeout on a leader too | Rejected: a bucket with many deleted keys could fail at every attempt |
| Continue at the next leader after the first page | Rejected: that node has another snapshot |

**Cost.** One goroutine per export. A former leader that skips deleted keys for 5 s fails the export. A leader whose disk blocks only the export's
reads, and nothing that the replica needs, is not detected.

**Tests.** `TestExportEndsWithinSecondsIfItsDiskStalls`, `TestExportWaitsForASlowCallerAfterTheLeadership`.
