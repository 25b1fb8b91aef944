# The audit log recorded an endpoint's secret

**Case:** `endpoint-secret`.

**Found by** an independent tester of guards.

**Symptom.** `?endpoint=KEY:SECRET@HOST` was recorded.

**Cause.** The mask required a scheme.

**Fix.** An endpoint with any other `@` is masked whole.

**Test.** `TestEndpointWithoutASchemeRevealsNoPassword`.
