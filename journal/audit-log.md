# The audit log recorded too much and too little

**Found by** an independent tester of guards.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `audit-fills-disk` | Refused calls of a front end added 220 KB each, until every cell had `DISK_FULL` | Their requests were recorded, at any rate | No request is recorded for a caller without the role, and at most 1,000 denials and then one per minute. The rest are counted |
| `audit-omits-request` | An executed request with 33 KiB of unknown fields was recorded only by its size | The size limit against refused callers also applied to operators | An authorized request is always recorded |
| `endpoint-secret` | `?endpoint=KEY:SECRET@HOST` was recorded | The mask required a scheme | An endpoint with any other `@` is masked whole |

Rotation was rejected: a refused caller could then displace the operators' records.

**Cost.** During a flood of denials, the log lacks the names of most refused callers, and a restart loses their count. **Tests:**
`TestDeniedCallsAddBoundedBytesToTheAuditLog`, `TestUnknownFieldDoesNotHideARequestFromTheAuditLog`, `TestEndpointWithoutASchemeRevealsNoPassword`.
