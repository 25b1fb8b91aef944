# A part number above 32 bits replaced another part

**Found by** an independent tester of clients.

**Symptom.** Part 4,294,967,297 replaced part 1.

**Cause.** versitygw truncates the number before it checks the range.

**Fix.** `checkRequest` parses it.

**Test.** `RefusedRequests`, a subtest of `TestOperations` in `examples/s3gateway`.
