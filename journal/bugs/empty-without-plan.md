# A cell served a span empty against its plan

**Found by** the developers' model "false claims, then frequent losses", in 48 of 200,000 seeds. It was not shown on real processes.

**Symptom.** A recovered cell served a span empty, although its plan had left the span to another cell. Only a plan with `empty` or `outdated` marks a
span's lost deliveries, so the span could also lack that mark.

**Cause.** A dispute without data adopted a false record that named its cell. It did not remember what the operator had confirmed.

**Fix.** A dispute without data stores `requires_copy` unless its plan shows `empty`. It then never makes its cell the owner. The control cell assigns
the span to a cell whose plan has shown the loss. If there is none, the span needs `cell repair-spans --accept-loss-in`. No seed has needed that.

| Option | Decision |
|---|---|
| Accept the loss if any cell's plan has shown it | Rejected: the manual names the cell, and the mark would be missing |
| Show `empty` for every dispute without data | Rejected: a `returned` span would ask the operator to confirm a loss that does not happen |
| Use the mark of lost deliveries as the flag | Rejected: a dispute inherits the mark of an earlier recovery |

**Cost.** One field in a stored dispute. Such a span is unavailable until the control cell and every data cell serve. A dispute that the previous
release has stored has no flag, and behaves as before.

**Tests.** `TestFalseClaimsWithRareSchedulesOfLosses`, `TestEachKeyHasOneOwnerAfterFalseClaimsAndFrequentLosses`.
