# Two S3 calls answered 200 without their effect

**Case:** `create-bucket-lock-in-query`, `batch-delete-omits-error`.

**Found by** an independent tester of Object Lock and the gateway.

**Symptom.** A presigned `CreateBucket` ignored Object Lock in its query. A quiet batch deletion omitted the error of a
key that contained `ETag>`.

**Cause.** The query was copied to the headers in a hook that `CreateBucket` does not call. The text `ETag>` was
replaced in the whole body, keys included; `<ETag >` was missed, so that entry was deleted and reported as failed.

**Fix.** `CreateBucket` normalizes its request itself, and refuses a value other than true or false. `ETag` elements are
cut out by their tokens. The other rewrites (conditions, metadata in the query, error codes, the form's size) were read,
and had no such defect.

**Cost.** None.

**Test.** `TestRewrittenRequestsKeepTheirMeaning`.
