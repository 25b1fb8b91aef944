# A span without a copy had no owner

**Found by** the developers' recovery model, in about 1 of a million seeds (J19, `span-needs-repair`). It was not shown on real processes.

**Symptom.** Both cells of a move or offer forget it, and a third cell's record still names the new owner. The real owner then loses every copy.
Its recovery believed the record, and no cell served the span until `cell repair-spans`.

**Cause.** A cell without data gave a span up on the word of a third cell. That left no trace of the loss that the operator had confirmed, or
kept the span out of the plan.

**Fix.** A cell gives a span up only to an owner that confirms its epoch, as one with data already did. Until then it disputes the span, and the plan
shows `empty`. The control cell, which reads every cell, assigns a dispute that cannot end to its cell. It also ends a dispute with a removed cell.

| Option | Decision |
|---|---|
| The dispute takes the span back by itself | Rejected: two such disputes could both win. The control cell's repairs are serial |
| The control cell assigns every span without an owner | Rejected: one that no cell disputes was in no plan. It still needs the command |

## A second owner

A model that goes on losing cells after it has planted false claims found this too. A false record names the recovered cell, and the real owner is
down with a lagging replica. The recovered cell served at once. It now disputes the span with the stopped cell that the map names.

## Results

| Model | Seeds | Failures before | After |
|---|---|---|---|
| False claims, then the loss of the owner | 50,000 | 1,957 without an owner | 0, also in 200,000 |
| False claims, then frequent losses | 50,000 | 438 without an owner, 66 with two, 24 others | 0, 0 and 14 others |
| Bursts of stops | 400,000 | Seed 157,862 | 0 |
| Harsh; with fenced replicas; false claims with repairs; without an operator | 200,000 each | Not run again | 0 |
| Four cells | 100,000 | Not run again | 0 |

The 14 others also failed without the fix, and have their own: [a false epoch hid a move](false-epoch-hides-move.md), and
[a span was served empty by the wrong cell](empty-without-plan.md).

**Cost.** A recovered cell disputes a span that it does not store for as long as the named owner is down, and its plan can show `empty` for it.

**Tests.** `TestRecreatedOwnerServesASpanDespiteAForgottenActivation`, `TestSpanWithoutACopyIsServedAfterAForgottenOffer`,
`TestForgottenActivationMakesNoSecondOwnerWhileTheFirstIsDown`, `TestLossAfterFalseClaimsNeedsNoOperator`,
`TestDisputeWithARemovedCellIsRepairedAutomatically`, `TestAutomaticRepairServesASpanEmptyOnlyIfItsDisputeCannotEnd`.
