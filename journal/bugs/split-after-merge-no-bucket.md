# `bucket split` called a merging bucket absent

**Case:** `split-after-merge-no-bucket`.

An independent tester of bucket records repeated `bucket split --dry-run` during a merge, and got "has no bucket".

**Cause.** Between the merge's commit and the map's update, the command measured the former upper partition, which has no bucket
record any more.

**Fix.** Only the first partition shows that a bucket is absent. Otherwise the command is refused, and names the running merge.
`bucket merge` likewise names a running split instead of calling its committed boundary absent.

**Test.** `TestSplitDuringAMergeFindsItsBucket`.
