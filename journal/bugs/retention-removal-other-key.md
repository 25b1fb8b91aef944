# The removal of a retention acted on another key or version

**Case:** `retention-removal-other-key`, `empty-version-id-removes-retention`.

**Found by** two independent testers of Object Lock.

**Symptom.** A removal for `a%20b` removed the retention of `a b`. With `versionId=` it removed that of the current
version.

**Cause.** The gateway executes this call itself. It decoded a path that versitygw had already decoded, and skipped
versitygw's check of the version ID.

**Fix.** `checkRequest` parses the path once, before versitygw, and refuses an empty `versionId` for every operation.

**Cost.** None.

**Test.** `TestRewrittenRequestsKeepTheirMeaning`.
