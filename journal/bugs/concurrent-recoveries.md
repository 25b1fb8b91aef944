# A restore discarded the result of a concurrent recovery

Found by an independent tester of recoveries, on real processes. `cell recover` began 7 s after `cell restore`, and both exited 0.
The recovered cell served for about 2 s, and 87 of its 90 acknowledged PUTs were lost.

## Cause

The restore inspected the replicas, waited seconds for the missing nodes, and then proposed a fence above whichever it found.
`cell recreate` did the same. `cell recover` read the fence only after its inspection.

## Fix

Every recovery of a data cell passes its inventory to `fenceCell`, which inspects the same nodes again once the fence is stored. It
fails if one is silent, or has a later incarnation or a longer log. A node starts no replica below its fence, so nothing starts behind
that inspection. The same check, and a comparison with the fence from before the first inspection, also precede the fence. They
usually leave the other recovery's cell serving.

`control recover` chooses its epoch before its checks, and reads the newest map after its fence, so it needed no change.

| Option | Decision |
|---|---|
| Only compare and swap the fence | Rejected: the other recovery can store its fence before the inspection, and start after it |
| One lock in the control cell | Rejected: `cell recover` needs no control cell |

## Cost

Two more inspections of each reachable node. A node that fails during a recovery makes the operator repeat it. If a cell starts
between the two checks, it is fenced with its writes, and needs another `cell recover`. A node without the fence, such as one of
protocol version 3, can still start the earlier incarnation after the last inspection.

## Tests

`TestRecoveryDiscardsNoReplicaThatStartedAfterItsInspection`, `TestRestorationYieldsToAFenceThatRoseDuringItsInspection`,
`TestNodeStartsNoReplicaOfAFencedIncarnation`.
