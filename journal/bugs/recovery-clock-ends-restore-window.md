# A slow clock on the node that ran a recovery ended the restore window

**Case:** `recovery-clock-ends-restore-window`.

An independent tester of the operator's tools found it. After a lossless `cell recover` through a node whose clock was an hour behind,
`bucket restore` refused that hour for good.

**Cause.** That one clock dated the new incarnation, and a restore refuses the earlier incarnation's states from that date on. By reading, a
fast clock would have admitted the states of discarded replicas.

**Fix.** The date is the median of the reachable nodes' clocks. The time of the source's last entry would only be a lower bound, and is of
one clock too.

**Cost.** One more call to each node per recovery.

**Test.** `TestSlowClockOfARecoveryDoesNotEndTheRestoreWindow`.
