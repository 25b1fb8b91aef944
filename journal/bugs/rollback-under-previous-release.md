# A rollback of the store was missed under a leader of the previous release

- **Found by** an independent tester of backups (`store-rollback`).
- **Symptom.** The control nodes were upgraded, and the cell was not. After a rollback, `cell restore` needed no flag.
- **Cause.** That leader reports no end of its backup, so nothing recorded one.
- **Fix.** The [witnesses](rollback-without-control-record.md) also list the marks of their cells, whoever leads those.
- **Not built.** The control cell could record the wall time that such a leader reports. That needs a second comparison, and an upgraded
  control cell.
- **Cost.** Three listings per cell and minute.
- **Test.** `TestCellRestoreAfterALeaderOfThePreviousRelease` runs both releases as processes. Its case `rolled-back store` failed without
  the fix, and `intact store` is the control.

## Open: no upgraded witness has listed the lost marks

The released program cannot be made to wait for a record. Take a run in which the cell is destroyed at time T, and one in which it
delivers garbage first and the store returns to T. If no node of this release reads the store in between, then the store and all records
are equal in both, and the restore must succeed in the first.

*Failed attempt:* require the flag for each state before protocol version 4 that is older than the window. That refused the rollback, and
also the case `intact store`. The last case of the test has the expected failure. If no witness has seen the cell run at all,
the [flag is required](new-witness-counted-as-evidence.md).
