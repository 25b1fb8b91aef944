# A new backup URL ended the report of a half-restored bucket

**Found by** an independent tester of the fixes to backups, in [an earlier fix](unreported-half-restored-bucket.md).

**Symptom.** The plan of the change did not name the bucket. The region was then healthy, and the restore could not be repeated.

**Cause.** The report read only the holds of the current store.

**Fix.** A command that changes or disables the URL reads the holds of the old store and the cells' reports. Its plan names each restore,
and its settings list them as inherited. Refusing the change was rejected: it must work when the old store is lost.

**Cost.** One listing, of at most 2 s, and one routing key in the settings per restore. If the store is abandoned, the command knows only
the restores that a leader has reported.

**Test.** `TestChangeOfTheBackupURLNamesAStoppedRestoreAndKeepsItsReport`.
