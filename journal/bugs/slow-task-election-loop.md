# A slow task that every leader repeated

**Cases:** `retained-results-stop-cell`, `election-loop`.

**Found by** two independent testers, of the request path and of histories.

**Symptom.** With 3 GB of retained results, no leader served after an orderly restart of one node. Each one transferred the leadership
2 s after its election, "because the disk is stalled". Span time stood still, so the results never expired. Batches of mutations that
scan caused the same loop for as long as their callers retried.

**Cause.** Any task of the state machine that took 2 s counted as a stalled disk. A task that is slow because of the replicated state is
equally slow on the successor.

**Fix.**

- While a new leader loads its state, each 8 MiB that it scans restarts the stall timer.
- If a term ends during that load, the replica's next load gets twice the time that this one took, up to a minute. That covers a cell
  whose disks are all slow.
- An entry takes no further command after 250 ms of evaluation, so a backlog of slow commands commits in parts.

Exempting the load from the timer was rejected: a disk that hangs during it would stop the cell.

**Cost.** A replica whose disk hangs during two consecutive loads keeps the leadership for longer the second time.

**Tests.** `TestSlowStartOfATermCausesNoElectionLoop` and `TestBacklogOfSlowCommandsIsNoStall`.
