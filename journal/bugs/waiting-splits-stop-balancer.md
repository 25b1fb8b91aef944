# Two splits that waited stopped the balancer

**Case:** `waiting-splits-stop-balancer`.

An independent tester of the migration turned automatic splits on while two oversized buckets could not be split for a day.
No other bucket of the region was split or moved, and `status` was `HEALTHY`.

**Cause.** Every running split counted against the balancer's limit, which is 2 below 48 nodes. A bucket with a running split
was no longer reported as oversized.

**Fix.** A split or merge that has met an obstacle in the last 10 s, and has no advancing move, holds no slot, reserves no cell
and delays no merge. Neither does a move that is 2 minutes old and waits for one of its own cells. An automatic split that
waits is reported as `bucket_exceeds_cell` from an age of 30 s.

**Option.** Not starting the split of an unmigrated bucket would cover one of several reasons to wait.

**Cost.** Work that resumes together can exceed the balancer's limit. The limit of one move per node still holds. A move that waits
for the routing map's quorum keeps its slot, because that cause stops every move.

**Tests.** `TestWaitingSplitsHoldNoSlotAndAreReported`, `TestWaitingMovesHoldNoSlot`. The case was rerun with an upgrade through
cc5e1e73, and the third bucket was split after 4 s.
