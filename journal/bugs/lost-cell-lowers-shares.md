# A lost cell lowered a healthy cell's share of a router

**Found by** an independent tester of clients and access, as a variant of
[a case that had been fixed for one connection](lost-cell-fills-router.md).

**Symptom.** With one cell lost, a router refused 332 to 384 of 800 large deletions for a healthy cell.

**Cause.** Each limit was a multiple of the free memory, of which the lost cell held two thirds.

**Fix.** A cell that answers within 2 s takes the memory of stalled cells as free.

**Reruns** on real processes: no call of the other cell failed.

**Rejected.** A low limit for a stalled cell would have refused calls during a long failover.

**Cost.** Two clock readings for each call through a router.

**Test.** `TestLostCellDoesNotLowerTheShareOfAnother`.
