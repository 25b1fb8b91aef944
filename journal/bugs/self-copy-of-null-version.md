# A copy of a noncurrent `null` version undid a PUT

**Found by** an independent tester of clients (`self-copy-of-null-loses-put`), as a gap in [an earlier fix](gateway-self-copy.md).

**Symptom.** In a suspended bucket, a copy of a key's noncurrent `null` version onto that key replaced an acknowledged concurrent PUT.
Either serial order keeps the PUT's content.

**Cause.** The gateway made the copy conditional only if its source was the current version. But a write to a suspended bucket replaces
`null` wherever it is, and the conditions of `PutObject` could name only the current version.

**Fix.** `compared_version_id` makes `if_match_write_id` and `if_match_tags` compare a named version. Every copy of a key's `null` version
onto itself uses it. The caller's ETag conditions still compare the current version, so after a rejection the gateway reads the source again
to tell whose condition failed.

| Option | Verdict |
|---|---|
| Require an unchanged current version | Rejected: it misses the deletion or tagging of `null`, and a delete marker cannot be matched |

**Cost.** One field in the API; the log is unchanged. A concurrent write of the same bytes now also restarts such a copy.

**Tests.** `CopyOfNoncurrentNullVersion` read the old content without the fix. `TestPutConditionsCompareANamedVersion` covers the index.
