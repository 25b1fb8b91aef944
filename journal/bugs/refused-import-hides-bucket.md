# A refused first batch left an existing bucket hidden

**Case:** `import-old-command`.

**Found by** independent testers of imports and of bulk tools.

**Symptom.** After a refusal, an existing empty bucket stayed hidden if the command was 4b33124.

**Cause.** The cell hid the bucket before it checked the first batch.

**Fix.** It checks first.

The bucket was hidden first so that no garbage is delivered during the checks. `PrepareImport` now compares the bucket
record with the one that the checks have read. After a change it hides the bucket and has the batch repeated, so a busy
collector cannot starve an import. A rollback after the refusal would have been lost in a failover, and could not have
brought back the aliases that the preparation deletes.

**Cost.** A first batch is sent twice if its bucket changes meanwhile. The refusal of that second attempt, or of a later
batch, still needs the caller's cancellation.

**Tests.** `TestRefusedFirstBatchDoesNotHideTheBucket`, `TestImportRechecksGarbageThatWasDeliveredDuringItsFirstBatch`.
