# An unknown field of a nested message was dropped

**Case:** `nested-unknown-field`.

**Found by** an independent tester of clients.

**Symptom.** A mutation with an undefined field in `system_metadata` or a tag succeeded.

**Cause.** Only the request and the entries of `DeleteObjects` were checked.

**Fix.** Each nested message is now checked where it is validated, which includes the parts of a completion, and an
import's segments, options and parts. A walk by reflection would have added its cost to every PUT.

**Test.** `TestUnknownFieldsOfNestedMessagesAreRejected`.
