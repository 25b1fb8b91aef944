# Refused calls filled the disk with audit records

**Case:** `audit-fills-disk`.

**Found by** an independent tester of guards.

**Symptom.** Refused calls of a front end added 220 KB each, until every cell had `DISK_FULL`.

**Cause.** Their requests were recorded, at any rate.

**Fix.** No request is recorded for a caller without the role, and at most 1,000 denials and then one per minute. The
rest are counted.

Rotation was rejected: a refused caller could then displace the operators' records.

**Cost.** During a flood of denials, the log lacks the names of most refused callers, and a restart loses their count.

**Test.** `TestDeniedCallsAddBoundedBytesToTheAuditLog`.
