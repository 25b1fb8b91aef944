# A key's copy onto itself undid a concurrent write

**Found by** an independent tester of clients.

**Symptom.** A key's copy onto itself undid a concurrent PUT.

**Cause.** Its write did not depend on what it had read.

**Fix.** The write requires the source's ETag, and the copy otherwise starts again.

**Cost.** A copy onto itself writes its bytes up to three times, and then fails with 503.

**Test.** `ConcurrentSelfCopy`, a subtest of `TestOperations` in `examples/s3gateway`.

## Tags and metadata during a copy onto itself

The ETag was `PutObject`'s only condition, so the first fix still let the copy undo a concurrent change of only the tags
or the metadata. No sequence of existing calls avoids that: a check before or after the write leaves the same window,
and `UpdateObjectLocation` cannot change metadata. `PutObject` now takes `if_match_write_id` and `if_match_tags`. The
gateway sets each only if the copy takes that part from its source, so copies that replace both never conflict.

`SelfCopyKeepsConcurrentTags` and `SelfCopyKeepsConcurrentMetadata` failed without the conditions.
`TestPutConditionsDetectAChangeOfOnlyTagsOrMetadata` covers the index.

**Cost.** Two fields in the API; the log is unchanged. A node of 2a452cb answers them with `NOT_IMPLEMENTED`, so gateways
are upgraded after nodes, as the changelog says. An independent tester of this fix found that a new leader accepted them during the upgrade, and
an old one then rejected the retry of the committed write. A cell now refuses them before protocol version 4
(`TestPutConditionsOfProtocolV4AreRefusedBeforeIt`).
