# A conditional DELETE of a delete marker deleted nothing

**Found by** an independent tester of clients.

**Symptom.** A conditional DELETE of a delete marker gave 204 and deleted nothing.

**Cause.** The index's `NO_SUCH_KEY` for a marker was taken for an absent version.

**Fix.** 501, which says to omit the condition.

**Test.** `ConditionOnDeleteMarker`, a subtest of `TestOperations` in `examples/s3gateway`.
