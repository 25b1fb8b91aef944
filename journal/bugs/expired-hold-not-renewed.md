# A restarted follower had no hold for 5 s after it had caught up

**Found by** an independent tester of the fix of [lagging-standby](lagging-standby.md). If the hold of an earlier run had
expired, and the follower stopped in those 5 s, the source freed locations that the standby referenced.

**Cause.** A call without a mark leaves an existing hold as it is, and the first mark was confirmed only after 5 s.

**Fix.** A follower confirms its first mark as soon as it has caught up. Until that call commits,
`promoted-lagging-standby` still applies.

| Option | Why not |
|---|---|
| Treat an expired hold as absent | The retention is known to the leader's reads, but not to the evaluation of a write |
| Renew the hold with each call without a mark | A run that never catches up would hold garbage for ever, without `standby_stopped` |

**Since then** [no hold expires](lagging-standby.md), so this fix and its test were deleted.
