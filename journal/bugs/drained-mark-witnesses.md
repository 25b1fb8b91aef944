# Drained nodes displaced the witnesses of log marks

**Case:** `drained-mark-witnesses`.

An independent tester of the core noticed by reading that `selectMarkWitnesses` did not skip drained nodes, which an operator may stop.
A test on the simulated clock confirmed it; it was not run on real processes. With all three witnesses drained and off, a replica whose disk
was reverted in place led the cell without an acknowledged write, although a node outside the cell was running.

**Cause.** The rendezvous hash ranked every node of the map. Only the witnesses of generations skipped drained nodes.

**Fix.** The witnesses of marks are the union of the old choice and of the choice that takes drained nodes last. Both kinds of witness share
`ListDrainedNodes`. The witnesses of a backup's end have their own selector, and are unchanged.

**Why a union.** A running drained node has the earlier marks, and a restarted replica whose map predates the drain asks only the old choice.
With a superset, no rollback that was detected before can escape.

**Cost.** A leader sends marks to up to six nodes instead of three, while a voter lags and a witness is drained.

**Limit.** The map does not say that a node is dead until it is excluded and holds no replica. A choice by each node's own view of liveness
would let the leader and the restarted replica disagree. Such a witness remains part of the known issue `rollback in place`.

**Test.** `TestDrainedNodesDoNotReplaceAMarkWitness`.
