# The gateway's GET needed a log write

**Found by** an independent tester of clients. With the disks of both followers frozen, `GetObject` of the index worked and the gateway's GET got 503. It was a regression.

**Cause.** `GetBucket` returns a logged time, and commits an entry if the last is over 20 ms old. The gateway calls it for the versioning state in each GET and HEAD
of a version `null`.

**Fix.** With `omit_span_time`, `GetBucket` returns no time and is a plain read. The gateway sets it, also for `HeadBucket` and `GetBucketVersioning`. So do the
client's route lookup, `bucket locate` and `bucket versioning`, which had the same dependency. The previous release ignores the field, and commits nothing.

| Rejected option | Reason |
|---|---|
| Return the versioning state with `GetObject` | It repairs only GET and HEAD, and needs a fallback for the previous release |
| Return an old time if the commit is slow | A caller would derive a deadline that has passed |

**Cost.** One field of the API.

**Tests.** `TestGetBucketWithoutSpanTimeCommitsNoEntry`, `TestGetCommitsNoLogEntry`.
