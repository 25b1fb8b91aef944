# A restore exited 0 although its first partition had lost steps

**Found by** an independent tester of the operator's tools. The first partition's cell was recovered while a split bucket's restore worked on a later partition. The command printed
"brought back 150000 versions" for a bucket with 1,000 to 135,656 objects, ended the hold, and `status` was healthy.

**Cause.** A later partition stores its result with its last step. The first stored nothing until the end of the whole restore, which checked only that it had begun.

**Fix.** The first partition commits a last step too, and the end requires it. Without it the command fails, and `status` names the repetition. It needs protocol version 6.
Comparing history IDs would have needed no stored field, but also fails a restore after a recovery that lost nothing.

**Cost.** One commit per restore of a split bucket.

**Test.** `TestRestoreDoesNotFinishAfterItsFirstPartitionHasLostSteps`.

**A regression.** An independent tester of restores found that a restore failed if the first partition's cell reached protocol version 6 after its last step, which version 5 had not stored. The advised repetition
then deleted later keys. The end now requires that step only if the span has been resumed since the restore began, because only a recovery loses steps: `TestRestoreFinishesAfterAnUpgradeOfItsFirstPartition`.
