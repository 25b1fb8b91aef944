# An interrupted init did not resume correctly

An independent tester of node identity found two failures.

| Trigger | Result | Cause |
|---|---|---|
| A node gets more cores between the two attempts | Two nodes acted as one replica, and one run lost 41 acknowledged objects | The placement depends on cores and memory, which the region ID did not cover. A node accepted any existing replica of the cell as the requested one |
| The interruption comes after the control cell has started | About 30 of 32 cells never served | The control cell was created first and distributed the map, which the second attempt took as proof that all replicas exist |

## Fix

- The first data node stores the placement before its first replica, and a later attempt uses it. The region ID also covers the placement, so
  an attempt without that file either computes the same one or is refused. The region ID alone would have refused a legal resize.
- A node refuses to create a voter if its existing replica cannot descend from the requested descriptor.
- The control cell is created after every data replica. Creating missing replicas although a map exists was rejected, because it would return a
  voter's ID to a node that has lost its disk.

## Cost

One more phase in `init`, and one file. An `init` that an earlier release began must be finished with that release.

## Tests

`TestResumedPlanKeepsItsPlacementAfterANodeIsResized`, `TestBootstrapRefusesAnExistingReplicaWithOtherMembers` and
`TestInitResumesAfterTwoDataNodesHaveFailed`.
