# A malformed filter was stored as an empty one

**Case:** `lifecycle-malformed-filter`.

**Found by** an independent tester of Object Lock and the gateway.

**Symptom.** `<Filter>logs/</Filter>` gave 200, and the whole bucket expired.

**Cause.** encoding/xml drops text between elements and attributes, keeps the last of repeated elements, stops after the
first root, and reads an empty number as 0.

**Fix.** `checkElements` refuses the first four in every XML body, so also a second `Key` in a batch deletion. An empty
size is refused too, and in a new rule an empty `And`, a `Tag` without a key and two tags outside `And`. Stored rules
stay in effect.

**Options.** S3's schema allows one condition directly in a `Filter`. Several are still accepted as their conjunction,
which selects no more than any of them, and which the gateway has always accepted.

**Cost.** None.

**Test.** `TestBucketDocuments`, and the refused requests of `request_check_test.go`.
