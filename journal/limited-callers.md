# A viewer or one account could stop other callers

**Found by** an independent tester of guards.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `viewer-holds-budget` | 3,500 unfinished calls of a viewer made every gRPC call fail | A request was reserved and read before its authorization | gRPC calls are authorized by their headers, and JSON calls before their body |
| `held-probes` | Probes of 4 MiB exhausted followers | A held probe keeps its decoded message, outside the budget | A probe above 512 bytes is refused |
| `foreign-rate-limit` | One account's limit failed another's calls through a router | The client cached refusals by routing key, which a span-scoped request chooses | The cache key includes the account |

**Still open.** A caller that has the permission can hold a budget with unfinished requests: reservations have no timeout and no share per caller.

**Tests:** `TestCertificateRoleAndAccountsAreEnforced`, `TestServer_HoldsProbeUntilItKnowsAnotherLeader`,
`TestCachedRefusalAppliesOnlyToItsAccount`.
