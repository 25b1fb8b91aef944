# Each call on a split bucket had its own exchange, with attempts of 1 s

**Found** by independent testers of limits, splits and recorded histories.

| Cases | Result | Cause |
|---|---|---|
| `settings-change-stalls-cells`, `settings-change-exhausts-memory`, `bucket-deletions-exhaust-memory`, `split-bucket-deletion-scan`, `bucket-deletion-stalls-cell` | One account's calls failed other accounts' PUTs, or took several times a node's memory budget | Each call committed an entry in every partition, outside admission |
| `split-settings-slow-network`, `split-settings-slow-disks`, `change-never-finishes-on-slow-network` | No change finished with round trips of 600 ms or syncs of 1 s | Each attempt ended after 1 s, and the next needed another commit |
| `change-needs-former-cell` | No change finished while a move's former cell and the control cell were down | The former cell took the whole timeout, so the destination was never asked |

**Fix.** The calls of a bucket share rounds: one runs, and all that arrive meanwhile wait for the next. Publications and
closings each have their own rounds. The first attempt of an exchange waits for the whole 5 s. After 500 ms, hedges with the
former short attempts look for another leader, and ask a move's destination.

| Option | Why not |
|---|---|
| Only a longer attempt | A paused former leader would take the whole timeout of each exchange |
| Join a running round | It can have read the state before the call's own change |
| Let only the maintenance exchange, and calls wait for their revision | It would also fix the starved read, but changes reads, admission and the deletion's two phases. It was not attempted |

**Cost.** A call can wait for two rounds, so its `OUTCOME_UNKNOWN` can take 10 s instead of 5 while a partition is down. A round
still outlasts the deadlines of its calls.

That left the bugs of [split-settings-unavailable](split-settings-unavailable.md) and
[split-deletion-scans-uploads](split-deletion-scans-uploads.md), whose fixes have replaced the timeouts and the waits of this one,
and [closed-partition-needs-first-cell](closed-partition-needs-first-cell.md).

**Tests:** `TestConcurrentCallsOnASplitBucketShareTheirExchanges`, and `state_exchange_test.go` in the simulation.
