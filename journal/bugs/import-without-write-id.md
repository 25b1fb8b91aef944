# An import accepted a freed location without `writeId`

**Case:** J11.

**Found by** [earlier checks of imports](../import-completeness.md), which left it open.

**Symptom.** An import of a freed location without `writeId`.

**Cause.** Only a write ID was compared with the bucket's last delivery.

**Fix.** `lastModifiedMs` replaces it, and a version with neither counts as old.

**Cost.** Under a name that has delivered garbage, another system's older versions need `--confirm-bytes-exist`.

**Test.** `TestImportRefusesAFreedLocationWithoutAWriteID`.
