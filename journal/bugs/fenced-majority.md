# An interrupted recovery could not be completed during an upgrade

Found by an independent tester of recoveries, on real processes. `cell recover` stored its fence and failed, and the majority returned
on the previous release. It rebuilt the fenced replica 213 times in 107 s. The repeated recovery was refused, and so was maintenance.

## Cause

Nodes of protocol version 3 ignore fences. The guard took their replicas for suspect, and `cell recover` for an intact majority.
The upgraded node created each learner that their leader ordered, and then fenced it.

## Fix

A node creates no replica below its fence. `cell recover` accepts a majority that is below the fence. It archives the replicas, requires
a readable archive of each intact voter, and starts from the most complete one.

| Option | Decision |
|---|---|
| Only stop counting fenced voters as intact | Rejected: they serve, so the source's log grows, and the others can still commit |
| Withdraw the fence | Rejected: its incarnation may have served on a node that is now down |

## Cost

The cell is unavailable during the command, and leaves archives. If it is interrupted again, `cell recover --from-archive` completes it.

## Tests

`TestRecoveryKeepsEveryWriteOfAMajorityThatIgnoresItsFence`, `TestRecoveryFailsUnlessTheFencedMajorityHasStopped`,
`TestNodeStartsNoReplicaOfAFencedIncarnation`.
