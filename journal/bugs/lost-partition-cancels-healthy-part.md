# A lost partition's full share canceled the healthy part of a deletion

**Found by** an independent tester of the fix of [lost-partition-fills-healthy-share](lost-partition-fills-healthy-share.md).
With a healthy cell that answers in 300 ms, 1 to 4 of 300 to 600 deletions through a router failed whole after 250 ms.

**Cause.** Only the share of the oldest waiting part was tried, and that can be the lost cell's.

**Fix.** The parts are canceled only if no waiting part's cell has room.

**Test.** `TestClient_CountsASplitDeletionForTheCellThatItWaitsFor/300ms` failed in 5 of 5 runs before the fix.
