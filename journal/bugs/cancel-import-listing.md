# `ListBuckets` omitted a bucket after a canceled import

**Case:** `cancel-import-listing`.

**Found by** independent testers of imports and of bulk tools.

**Symptom.** `ListBuckets` omitted a bucket after `bucket cancel-import`.

**Cause.** The cancellation did not invalidate the leader's `BucketCache`.

**Fix.** It does.

**Test.** `TestBucketIsListedAfterACanceledImport`.
