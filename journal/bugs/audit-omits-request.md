# An unknown field hid a request from the audit log

**Case:** `audit-omits-request`.

**Found by** an independent tester of guards.

**Symptom.** An executed request with 33 KiB of unknown fields was recorded only by its size.

**Cause.** The size limit against refused callers also applied to operators.

**Fix.** An authorized request is always recorded.

**Test.** `TestUnknownFieldDoesNotHideARequestFromTheAuditLog`.
