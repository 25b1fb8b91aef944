# A JSON call with another charset got an empty 415

**Found by** an independent tester of [the fix for timeouts](json-error-without-detail.md) (`charset-error-without-detail`).

**Symptom.** `Content-Type: application/json; charset=ISO-8859-1` got 415, and a GET got 405, both without a body.

**Cause.** The router checked the media type without its parameters. Connect compares the whole header, and answers by itself.

**Fix.** The router checks the whole header and the method, and names what it expects. Ignoring the charset was rejected: it could store
another key than the caller meant.

**Tests.** `TestJSONCallWithAnUnusableHeaderHasAnOutcome` and `TestHTTPGetOfAMethodHasAnOutcome` failed without the fix.
