# Wrong results of supported gateway requests

An independent tester of clients found four cases. The tests are subtests of `TestOperations` in `examples/s3gateway`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A key's copy onto itself undid a concurrent PUT | Its write did not depend on what it had read | The write requires the source's ETag, and the copy otherwise starts again | `ConcurrentSelfCopy` |
| A conditional DELETE of a delete marker gave 204 and deleted nothing | The index's `NO_SUCH_KEY` for a marker was taken for an absent version | 501, which says to omit the condition | `ConditionOnDeleteMarker` |
| Part 4,294,967,297 replaced part 1 | versitygw truncates the number before it checks the range | `checkRequest` parses it | `RefusedRequests` |
| An imported ETag failed its own conditions | It had quotes, and the gateway added more | `quoteETag` keeps existing ones | `QuotedETag` |

**Cost.** A copy onto itself writes its bytes up to three times, and then fails with 503.

**Limit.** `PutObject` has no condition other than the ETag. A copy onto itself can therefore still undo a concurrent
change of only the tags or metadata.
