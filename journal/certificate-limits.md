# Certificates granted more than their issuer meant

**Found by** independent testers of certificates and of guards.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `empty-accounts` | `cert issue --accounts ""` gave access to every account | The flag parser turns an empty value into an empty list, which means no limit | Exit 2 |
| `certificate-parameter` | So did `?accounts=a` or `?Account=a` from another authority | Unknown parameters were ignored | No role unless the only identity URI consists of a role and named accounts |
| `server-role-unchecked` | A tenant's router certificate passed as a node's | Callers checked only the authority and the host | `transport.Dialer` requires the role `node` |
| `router-healthz` | A router's `/healthz` needed a certificate | The listener required one | The listener admits anonymous callers, and every other path refuses them before reading |

The role check is in the dialer and not in `Credentials.ClientConfig`, because a Go client brings its own TLS configuration, and because callers of
a router use `ClientConfig` too. The search for the same mistake found a second identity URI, a fragment, a bare `?` and a limit on another role;
all now grant nothing.

**Cost.** Such certificates must be issued again. **Tests:** `TestMalformedAccountLimitGrantsNothing`,
`TestCertificatesCanBeIssuedBeforeTheirDirectoryExists`, `TestCertificateRoleAndAccountsAreEnforced`.
