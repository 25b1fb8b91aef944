# A node that missed `cell remove` was never ready again

**Case:** `removed-cell-blocks-readiness`.

An independent tester of the control plane removed a cell while one of its nodes was under maintenance. That node's `/readyz`
then failed for good, because its replica knew no leader.

**Cause.** The replica had not applied the cell's handoffs, so it refused its deletion, and it had no peer left to catch up from.

**Fix.** The node archives such a replica if the control cell orders the deletion, its own map lacks the cell, and no peer leads.
It does not delete it, because the replica cannot show that another cell has its data. Ignoring it in `/readyz` would have left
it running.

A first version covered only a replica that reported a span. A restarted one serves nothing until it finds a peer, so it
reports none.

**Cost.** The archive uses disk space until an operator deletes it.

**Test.** `TestReplicaThatMissedTheRemovalOfItsCellIsArchived`.
