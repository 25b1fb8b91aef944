# A router's `/healthz` needed a certificate

**Case:** `router-healthz`.

**Found by** independent testers of certificates and of guards.

**Symptom.** A router's `/healthz` needed a certificate.

**Cause.** The listener required one.

**Fix.** The listener admits anonymous callers, and every other path refuses them before reading.

**Test.** `TestCertificateRoleAndAccountsAreEnforced`.
