# A proxy's page counted as a stored upload

**Found by** an independent tester of backups (`proxy-page-counts-as-upload`).

**Symptom.** A proxy before the S3 store answered 200 during an outage: nginx with a static page and its ETag, or Caddy with an empty body. `backup status`
showed no lag, a move deleted the only restorable copy of a bucket (3 of 3 runs), and the backup got a permanent gap (2 of 2). 2a452cb has it.

**Cause.** `checkedTransport` refused only a response that had a body and no ETag.

**Fix.** An upload needs an ETag and no body, which is how S3 answers `PutObject`. Both reproductions and the control pass.
[A later fix](empty-page-counts-as-upload.md) replaces the rule for the ETag.

| Rejected | Reason |
|---|---|
| Compare the ETag with the MD5 | SSE-KMS and SSE-C give other ETags |
| Check downloads in the transport too | `blob_read.go` already takes a download for damage only if a listing agrees |

A wrong guess: status 204 was thought to pass as well, but the S3 client refuses it.

**Cost.** None.

**Test.** The cases "static page" and "empty response" of `TestPageOfAProxyIsNeitherAnEmptyListingNorAStoredUpload` failed without the fix.
