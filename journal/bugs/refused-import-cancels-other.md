# A refused import canceled another

**Case:** `refused-import-cancels-other`.

**Found by** independent testers of imports and of bulk tools.

**Symptom.** A refused import canceled a valid one that had started meanwhile.

**Cause.** `CancelImport` named only the bucket.

**Fix.** It takes an `import_id`.

**Test.** `TestCancellationSelectsAnImportByItsID`.
