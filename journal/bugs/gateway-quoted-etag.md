# An imported ETag failed its own conditions

**Found by** an independent tester of clients.

**Symptom.** An imported ETag failed its own conditions.

**Cause.** It had quotes, and the gateway added more.

**Fix.** `quoteETag` keeps existing ones.

**Test.** `QuotedETag`, a subtest of `TestOperations` in `examples/s3gateway`.
