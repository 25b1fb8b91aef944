# A router's certificate passed as a node's

**Case:** `server-role-unchecked`.

**Found by** independent testers of certificates and of guards.

**Symptom.** A tenant's router certificate passed as a node's.

**Cause.** Callers checked only the authority and the host.

**Fix.** `transport.Dialer` requires the role `node`.

The role check is in the dialer and not in `Credentials.ClientConfig`, because a Go client brings its own TLS
configuration, and because callers of a router use `ClientConfig` too.

**Test.** `TestCertificateRoleAndAccountsAreEnforced`.
