# A false epoch hid a running move

**Found by** the developers' model "false claims, then frequent losses". It plants the record that a forgotten activation leaves in a third cell, and
loses cells before the control cell repairs it. It was not shown on real processes, and no model without planted claims has reached it.

**Symptom.** The newest copy of a span was deleted without an archive, a span had two owners, or a move never ended.

**Cause.** Recoveries and disputes took a later epoch as proof that a move had ended. The epoch of a forgotten activation proves nothing: the owner
knows nothing of it, and starts moves below it.

**Fix.** Only the cells of a move show that it has ended.

| Step | Before | Now |
|---|---|---|
| A dispute revokes its peer's moves | Those of a later epoch | All that overlap it |
| A revoked destination keeps a newer copy | If the dispute named the source | Whichever cell it names |
| A revoked source, if the dispute has a later epoch | Took the span back, or never heard of it | Disputes the span with its copy, because that epoch can be real |
| A recovery chooses the peer for an epoch that no owner confirms | The named cell, or none | The other cell of a running move, or else the cell in the map, unless that records the handoff |
| A dispute wins a key | Despite a move between other cells, or a third dispute with a later epoch | After both have ended |
| A peer confirms that it is the owner | With any record of that epoch | With a record that names it |

| Option | Decision |
|---|---|
| Only revoke every move of a recovered source | Not enough: of 200,000 seeds, 7 of 42 deletions remained, and all other failures |
| A source takes back every revoked handoff | Rejected: the destination can have activated the span and moved it on, which gives two owners |
| Archive the store whenever a move ends | Rejected: it costs an archive per move, and the newest copy would still not be served |
| Await the cell in the map, without the rule for a third dispute | Two disputes both won in 1 of 200,000 seeds with four cells |

| Failures in 200,000 seeds with three cells | Before | After |
|---|---|---|
| The last copy of a write is deleted | 42 | 0 |
| Two owners | 5 | 0 |
| A move does not end | 17 | 0 |

With four cells, 23 of 200,000 seeds still had two owners and 7 a deleted copy, until disputes awaited the cell in the map and the moves of
other cells. Now none fails. Nor does any of 200,000 seeds of each other recovery model.

**Cost.** A dispute can wait for a move between two other cells, and so for either of them. A source of protocol version 3 would take the span back,
so a dispute with a later epoch than that source's unfinished move waits until its cell is upgraded.

**Tests.** `TestFalseClaimsWithRareSchedulesOfLosses`, `TestEachKeyHasOneOwnerAfterFalseClaimsAndFrequentLosses`,
`TestDisputeAwaitsAThirdCellThatClaimsALaterEpoch`, `TestSourceServesItsCopyIfTheDestinationDisputesAForgottenEpoch`.
