# A refused `backup enable` reactivated a retired backup

**Found by** an independent tester of the operator's tools (`refused-enable-reactivates`).

**Symptom.** The command said "Nothing was changed", because the current store could not be marked as retired. `backup verify` then accepted the
retired backup at the new URL, which referenced a freed location.

**Cause.** The activation was recorded before the step that can refuse.

**Fix.** The order is now: prepare the new store, retire the old, activate the new. Retiring first of all was rejected, because a mistyped URL
would then retire a running backup. If the last step fails, the running backup is marked as retired, which `status` reports.

**Test:** `TestRefusedEnableKeepsABackupRetired`.
