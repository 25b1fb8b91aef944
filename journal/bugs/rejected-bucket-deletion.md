# A rejected DeleteBucket deleted completion records and aliases

**Case:** `rejected-delete-bucket`.

An independent tester of the data model gave a bucket 16,400 open uploads with long keys. `DeleteBucket` returned
`BUCKET_NOT_EMPTY`. Afterwards a completion could not be repeated, and an imported version ID was no valid marker.

**Cause.** The three steps of the deletion were arguments of `cmp.Or`, so all ran although the first had rejected the
request. The evaluator does not roll back a rejection.

**Fix.** The rejecting step returns first, at no cost. A search of the syntax trees listed the other `cmp.Or` calls with a
later argument that calls something other than a check or a getter. None of them writes to the index.

**Test.** `TestRejectedDeletionKeepsCompletionsAndAliases`.
