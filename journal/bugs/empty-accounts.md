# An empty `--accounts` granted every account

**Case:** `empty-accounts`.

**Found by** independent testers of certificates and of guards.

**Symptom.** `cert issue --accounts ""` gave access to every account.

**Cause.** The flag parser turns an empty value into an empty list, which means no limit.

**Fix.** Exit 2.

**Cost.** Such certificates must be issued again.

**Test.** `TestCertificatesCanBeIssuedBeforeTheirDirectoryExists`.
