# An isolated clone did not notice its new directories

**Case:** `idle-clone-shares-backup`.

**Found by** an independent check of the promises.

**Symptom.** A clone with new inode numbers, started beside its original, recorded a fork or took a cell's backup.

**Cause.** A leader asked every member for its directory ID at the recorded address, even itself. In the clone nobody
answered there, and no ID counted as no change.

**Fix.** A leader describes its own replica without a call. Requiring an answer from every member would stop the backup
whenever one is down.

**Cost.** None.

**Test.** `TestCloneOnOtherAddressesDoesNotWriteTheBackupOfItsOriginal`.
