# `cell recover` brought back freed locations

**Found by** independent testers of recoveries and of garbage (`recover-revives-freed`, `recover-freed-location`).

**Symptom.** A follower was down while objects were deleted and their garbage was collected. A recovery from it returned those objects, with
locations that can hold another account's bytes. The plan named only lost writes, and `cell restore` refused the current backup because a replica
was readable.

**Cause.** Only restores checked for freed locations.

**Fix.** `EarlierState.CheckLocations` needs one of three proofs that no garbage after the survivor's last entry was delivered: an uninterrupted
pause, an age below the grace period plus the restore window, or the backup's marks. A setting that changed since then proves nothing, and neither
does an unreadable store or an absent mark. Without a proof the plan says why, and the command requires `--accept-freed-locations`. `cell restore`
now works beside readable replicas if they are no majority and the backup ends after all of them.

| Option | Decision |
|---|---|
| Compare with the time at which the cell stopped serving | Rejected: only the destroyed replicas knew it |
| A warning in the plan | Rejected: scripts do not read it |
| Refuse the dry run too, as the restores do | Rejected: the operator needs the plan to choose between the replica and the backup |

**Wrong guess.** `ParseEntryTime` returns the first head record of a batch. An inspected replica has its store's record first and its log's after
it, so every survivor looked as old as its last flush. A cell without any write has no time at all, and first needed the flag too.

**A gap.** An independent tester of the fix resumed a paused leader, which appended one entry with the current time, and then passed for recent
(`paused-leader-freed`). Only committed entries count now, so a survivor on an earlier release always needs the flag.
`TestUncommittedEntryDoesNotShowThatASurvivorIsRecent` covers it. The plan's time of the first lost write still comes from the last entry.

**Cost.** Without a backup, a recovery more than one grace period after the survivor's last entry needs the flag, even if nothing was freed. The
age compared two nodes' wall clocks until [a later fix](survivor-age-wrong-clock.md). **Tests:** `TestBackupReplacesASurvivorThatReferencesFreedLocations`,
`TestOnlyUnchangedSettingsProtectAnEarlierState`.
