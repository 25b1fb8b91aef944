# Open: a rollback is missed directly after a catch-up, or under a leader of the previous release

- **Found by** an independent tester of backups. Both cases are part of `store-rollback`.
- **Cause.** Delivery does not wait for the control cell's record of the backup's end, and one catch-up can release more
  than a window of garbage. A leader of the previous release reports no end, so the control cell has no record.
- **Status.** No fix was attempted, and none is proven impossible. Delivery could wait for the record, but an outage of
  the control cell would then withhold all garbage. Requiring the flag for each state older than the window would also
  refuse intact backups.
- **Test.** `TestKnownIssueCellRestoreMissesARollbackDirectlyAfterACatchUp`. No test runs the previous release as the
  leader; `TestKnownIssueCellRestoreMissesARollbackWithoutARecordOfTheControlCell` covers the absent record.
