# `cell recover` lost writes that the backup had

**Case:** `runbook-recovery-ignores-backup`.

An independent tester of the manual's procedures found it. With a lagging survivor, the plan did not mention the backup, and its command
lost 20 acknowledged objects that `cell restore` would have kept.

**Cause.** Only one step of the manual compared the two sources.

**Fix.** The plan lists the end of the cell's backup, and compares it with the most complete replica, by the rule with which `cell restore`
refuses. If the backup is newer or unreadable, the plan says so and prints `cell restore`, and the recovery uses a replica only if `--from`
names it.

| Option | Verdict |
|---|---|
| Refuse always | `cell restore` needs the control cell, a store and three nodes, and a listed backup can be damaged |
| A new flag | `--from` already states that the operator has chosen the source |
| Replay the backup's tail onto the survivor | A second kind of restore, for the same result as `cell restore` |

**Cost.** A plan lists the store, and waits up to 10 s for one that hangs.

**Test.** `TestRecoveryUsesAReplicaThatIsOlderThanTheBackupOnlyIfItIsNamed`.
