# The parts of a `DeleteObjects` had no range of keys

**Found by** independent testers of split buckets and of the request path.

| Case | How it showed | Cause |
|---|---|---|
| `delete-twice-after-merge` | One call deleted a key twice, and so an acknowledged PUT | Each part has its own deadline. After one's result had expired, a merge let another apply all keys |
| `rejected-deletion-applied-by-retry` | The retry of a rejected call deleted an acknowledged PUT | The client returned one partition's rejection for all entries, and the others retained nothing |
| `deletion-with-old-map-fails-whole` | A lost cell failed the entries of a healthy partition | The client consulted the map once |
| `previous-router-gets-partial-result` | A router of protocol version 4 reported success for an entry that still existed | After a merge, the cell returned one partition's result to it |

**Fix.** An attempt, its result and its rejection each name one range of keys.

- A part sends `Call.deletion_keys`, which no merge widens. It is beside the request, so it is no part of the fingerprint, and an earlier node ignores it.
- From protocol version 6, a rejection has `covered` like a response. The client continues with the other keys.
- A call that waits for a cell is divided once the map has a boundary between its entries. If an attempt can still commit, the new parts keep its deadline. Each
  of them then either finds that attempt's result, or retains its own for as long as that attempt can execute.
- Parts start as soon as an answer shows the need. They used to start in rounds, so a lost cell used up the time of the second.
- If every part fails, the call has the least final outcome. It had that of the first entry, so `REJECTED` could hide entries that a retry would apply.
- A client without support for partitions gets `NOT_IMPLEMENTED` if any result of its request is partial.

| Option | Decision |
|---|---|
| One deadline for all parts | Partitions' times differ by their cells' outages |
| Send each part only its entries | A retry with another map would have other fingerprints |
| Turn a rejection into an error for each entry | It needs no new encoding, but an earlier client would report success for a missing bucket |
| Divide a part only while no attempt can commit | A cell that is paused or cut off always has such an attempt |

**Cost.** Two boundaries in each part's call. A call with a map that still has a merged boundary commits in two steps. Clients and routers of the previous release
send no range, so they keep the first three bugs until they are upgraded.

**Tests.** `TestMergeDoesNotWidenAPartOfDeleteObjects`, `TestRejectionOfDeleteObjectsCoversOnlyItsPartition`, `TestRejectedDeleteObjectsWithAnOldMapIsNeverApplied`,
`TestDeleteObjectsWithAnOldMapReachesThePartitionThatServes`, and three of `TestPartitions` in the client. `TestPartitions_UnknownOutcomeOfOnePartAppliesToEveryFailedEntry`
was replaced: no part can apply another's entries any more.
