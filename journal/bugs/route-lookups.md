# A client with short timeouts never corrected its route

**Cases:** `short-timeout-removed-cell`, `short-timeout-lost-cell`, `follower-reads-stale-route`,
`short-timeout-unreachable-leader`.

An independent tester of clients found three cases in which a client kept failing calls to a healthy cell:

- With a timeout of 240 ms, every call went to a moved bucket's old cell once that was lost or removed.
- With a timeout of 500 ms, writes to an unreachable leader were never forwarded if reads succeeded between them.
- With follower reads, 15 to 30 of 96 reads of moved buckets timed out in the lost old cell.

**Cause.** The searches for a leader and an owner ran only on callers' calls. A call had to wait 250 ms itself to try
another cell, and the wait for a leader ended with the last call. A trial that a follower answered confirmed no route.

**Fix.** A call that ends unanswered, or is answered without correcting its route, starts a `GetBucket` of the client's
own with a timeout of 5 s. That read needs the leader, and takes part in both searches like any other. Scaling the
thresholds to each timeout would not have helped a caller that cancels its calls.

**Cost.** At most one such read per session and alternative route. Short calls still fail until the search has ended.

**Tests.** `TestClient_LeavesALostCellAlthoughEveryCallEndsEarly`, `TestClient_ConfirmsARouteOnWhichAFollowerAnswered`,
`TestClient_ForwardsShortWritesAlthoughFollowersAnswerReads`.

**A regression.** An independent tester of the fix found that the lookup repeated a failed `FetchGarbage`, which then delivered
records to nobody (`route-lookup-delivers-garbage`). That call now starts no lookup, so a collector needs a timeout of seconds to
correct a route. `TestRouteLookupDeliversNoGarbage` covers it.
