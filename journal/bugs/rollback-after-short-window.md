# A restore after a rollback ignored a window that had been shorter in between

- **Found by** an independent tester of backups.
- **Symptom.** The window was shortened and lengthened again, and the store was rolled back. `cell restore` named the
  lost writes, but referenced a freed location without `--accept-freed-locations`.
- **Cause.** `CheckGarbage` compared the unmarked time only with the restored and the newest window.
- **Fix.** A state without marks that precedes `EarliestRestoreTime` of the newest settings needs the flag.
- **Rejected.** A history of windows: `EarliestRestoreTime` already records the bound.
- **Cost.** None in speed or format.
- **Test.** `TestCellRestoreAfterARollbackConsidersAnIntermediateShorterWindow`.
