# A resumed `init` gave one replica ID to two nodes

**Case:** `resumed-init-other-placement`.

**Found by** an independent tester of node identity.

**Symptom.** A node gets more cores between the two attempts of an interrupted `init`. Two nodes acted as one replica,
and one run lost 41 acknowledged objects.

**Cause.** The placement depends on cores and memory, which the region ID did not cover. A node accepted any existing
replica of the cell as the requested one.

**Fix.** The first data node stores the placement before its first replica, and a later attempt uses it. The region ID
also covers the placement, so an attempt without that file either computes the same one or is refused. The region ID
alone would have refused a legal resize. A node refuses to create a voter if its existing replica cannot descend from
the requested descriptor.

**Cost.** One file. An `init` that an earlier release began must be finished with that release.

**Tests.** `TestResumedPlanKeepsItsPlacementAfterANodeIsResized`,
`TestBootstrapRefusesAnExistingReplicaWithOtherMembers`.
