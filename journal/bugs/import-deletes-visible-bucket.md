# A large import deleted the bucket that it had created, with a client's upload

**Case:** `import-deletes-visible-bucket`.

An independent tester of imports found it. An upload and a policy that a client wrote while the import was splitting the bucket were
gone, and the import exited 0.

**Cause.** Only a bucket that exists can be split. The command created one, and deleted it after the splits, so that the bucket would
appear only when complete. `DeleteBucket` aborts uploads and drops settings.

**Fix.** The bucket stays, and the import fills it like any empty bucket: it keeps its settings, and is refused beside an upload. The
check of shared locations, the only refusal of the input that followed the splits, now precedes them.

A deletion on condition that nothing has changed would need a new field in every partition's closing, only to hide an empty bucket for
a few seconds.

**Cost.** A large import that is canceled leaves the empty bucket.

**Test.** `TestImportKeepsWhatAClientWritesWhileItSplitsTheBucket`.
