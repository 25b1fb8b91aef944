# A wrong clock made an old survivor look recent

**Found by** reading the [check for freed locations](recovery-freed-locations.md), and reproduced with simulated clocks.

**Symptom.** A survivor had missed twice the grace period. `cell recover` needed no flag if its node's clock was slow by as much, if all clocks had been set back, or if the
lost leader's clock had been fast.

**Cause.** The age was the command's wall clock minus the leader's.

**Fix.** Gossip carries each node's wall clock. Every node keeps the last 8 periods between steps of each peer's clock, and continues them by its own monotonic clock. An inspection
returns those of the cell's nodes. The age is the longest by any period that can have shown the entry's time. An entry that is after all of them has an unknown age.

Each node writes its periods to a file every minute. After a restart they lack the downtime, so they are lower bounds. They raise a known age, and never turn an unknown one into a short one.

| Option | Decision |
|---|---|
| The [resume clock](resume-clock.md) | Rejected: it starts with the first recovery, and no entry records it |
| The highest wall clock that any node has ever seen | Rejected: one wrong clock would require the flag in every later recovery |
| The survivor's monotonic clock | Rejected: most survivors have restarted, and a lagging one applies old entries late |

**What remains** (`survivor-age-wrong-clock`). Take two runs in which a follower and all nodes outside the cell are off, while the other voters serve for a second or for a day, and are then destroyed.
In the second, every clock is a day slow afterwards. The recovery sees the same disks and times in both, so only the flag in every case would be safe.
If other nodes did run, and all have restarted since, their files show only their running time. Each restart loses up to a minute of it, and uses one of the 8 periods.

**Cost.** A gossip message grows by 11 bytes, and each node replaces one file per minute. A recovery needs the flag if a node of the cell has a clock that is ahead by the grace period plus the restore window.

**Tests.** `TestWrongClockDoesNotMakeASurvivorRecent`, `TestCorrectedClockDoesNotMakeASurvivorOld`, `TestEntryAfterEveryKnownClockHasAnUnknownAge`,
`TestStoredClockPeriodsDateASurvivorAfterEveryNodeRestarts`, `TestStoredClockPeriodsDoNotMakeASurvivorOld`, and
`TestKnownIssueEveryNodeRestartsWithAClockThatHidesTheAgeOfASurvivor` for the rest.
