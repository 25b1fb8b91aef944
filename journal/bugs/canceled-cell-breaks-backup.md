# A canceled `cell add` failed every `backup verify`

**Found by** an independent tester of the operator's tools, first in random runs (`canceled-cell-breaks-backup`).

**Symptom.** `backup verify` failed for good after a canceled `cell add`.

**Cause.** A cell with a snapshot that no stored map lists counted as newly added.

**Fix.** It does not if the newest map has used its ID, and no running operation names it.

**Limit.** The canceled cell's few files never expire.

**Test.** `TestCellThatWasRemovedBetweenTwoMapsIsNotRestored`.
