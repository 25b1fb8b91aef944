# A viewer or one account could stop other callers

**Found by** an independent tester of guards.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `viewer-holds-budget` | 3,500 unfinished calls of a viewer made every gRPC call fail | A request was reserved and read before its authorization | gRPC calls are authorized by their headers, and JSON calls before their body |
| `held-probes` | Probes of 4 MiB exhausted followers | A held probe keeps its decoded message, outside the budget | A probe above 512 bytes is refused |
| `foreign-rate-limit` | One account's limit failed another's calls through a router | The client cached refusals by routing key, which a span-scoped request chooses | The cache key includes the account |
| `map-reveals-settings` | A front end read the backup URL, rate limits and operations | Every caller got the control cell's state with the routing map | Only callers that may read the status get it. The others cost a copy of the update |

**Lead.** A caller that has the permission may still hold a budget by reopening unfinished requests, because callers have no share of it.

**Tests:** `TestCertificateRoleAndAccountsAreEnforced`, `TestServer_HoldsProbeUntilItKnowsAnotherLeader`,
`TestCachedRefusalAppliesOnlyToItsAccount`, `TestSecureRegion`.
