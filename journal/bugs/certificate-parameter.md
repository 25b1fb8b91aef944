# An unknown parameter of a certificate granted every account

**Case:** `certificate-parameter`.

**Found by** independent testers of certificates and of guards.

**Symptom.** `?accounts=a` or `?Account=a` from another authority gave access to every account.

**Cause.** Unknown parameters were ignored.

**Fix.** No role unless the only identity URI consists of a role and named accounts.

The search for the same mistake found a second identity URI, a fragment, a bare `?` and a limit on another role; all now
grant nothing.

**Cost.** Such certificates must be issued again.

**Test.** `TestMalformedAccountLimitGrantsNothing`.
