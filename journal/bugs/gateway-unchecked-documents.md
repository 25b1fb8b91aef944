# The gateway skipped misspelled XML elements

**Found by** an independent tester of clients and access.

**Symptom.** A misspelled `<part>` or `<Tagset>` got 200, and dropped a part or all tags.

**Cause.** These two documents were not checked.

**Fix.** Every document is checked, and by the path of each element: a `<VersionId>` beside its `<Object>` was skipped
too.

**Test.** `RefusedRequests` failed without the fix.
