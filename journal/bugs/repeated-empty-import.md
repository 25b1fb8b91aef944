# The repeated import of an empty export succeeded on a bucket with objects

**Case:** `repeated-empty-import`.

**Found by** the independent tester of imports who found [the retried import](import-retry.md).

**Symptom.** The repeated import of an empty export succeeded on a bucket with objects.

**Cause.** The command took "no version was added" for a repetition, except with an empty file.

**Fix.** It now reads `completed_by_request`.

**Test.** `import_export.txtar` in `test/interfaces`.
