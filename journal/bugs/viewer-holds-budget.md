# A viewer's unfinished calls held a server's budget

**Case:** `viewer-holds-budget`.

**Found by** an independent tester of guards.

**Symptom.** 3,500 unfinished calls of a viewer made every gRPC call fail.

**Cause.** A request was reserved and read before its authorization.

**Fix.** gRPC calls are authorized by their headers, and JSON calls before their body.

**Lead.** A caller that has the permission may still hold a budget by reopening unfinished requests, because callers
have no share of it. [A later fix](incomplete-requests-by-certificate.md) adds one.

**Test.** `TestCertificateRoleAndAccountsAreEnforced`.
