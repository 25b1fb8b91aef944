# The archive of a discarded majority brought back freed locations

**Found by** an independent tester of the core (`discarded-majority-archive-revives-freed`).

**Symptom.** A majority was cut off and discarded, and kept running. The new incarnation deleted 10 keys and delivered their garbage. After the network had healed,
`cell recover --from-archive` needed no flag, and all 10 keys referenced freed locations. A plain `cell recover` from the fenced replica did the same.

**Cause.** The [check](recovery-freed-locations.md) dated a replica by its last committed entry. That is when it diverged only within one incarnation.

**Fix.** A state is as old as the earliest time from which any other state of its spans can differ. Each fence therefore has a fork for each of the last 8
incarnations: the time of the state that it continued, and the retention settings with which it started. A replica must pass the check from its own last entry, and from
each later fork. A recovery from a discarded incarnation inherits the earliest of those times, because that side can have garbage records from then on. A missing fork is an unknown time.

| Option | Decision |
|---|---|
| The flag for every fenced replica | Rejected: the repetition of an interrupted recovery and the prompt undoing of one would need it |
| The time of the fence | Rejected: a source with old garbage records delivers them at once |
| One minimum over all recoveries | Rejected: one recovery would make every later archive of the cell look old |
| Only the replica's own settings | Rejected: a pause that reaches only the discarded side would count for the other |

**Cost.** A fence grows by up to 8 copies of the retention settings. An archive from before a recovery by the previous release needs the flag.

**Tests.** `TestArchiveOfAMajorityThatRanBesideItsSuccessorNeedsTheFlag`, `TestArchiveOfAMajorityThatReturnsWithinTheGracePeriodNeedsNoFlag`,
`TestRecoveryFromADiscardedIncarnationKeepsItsForkTime`, `TestIncarnationWithoutAForkHasAnUnknownTime`.
