# An error page of the backup store made nodes look dead

**Found by** an independent tester of guards (`store-error-page`).

**Symptom.** While the store answered with one HTML page, `status` showed 1 of 6 nodes, and repairs and maintenance stopped. No data call failed.

**Cause.** The S3 library quotes the first 1,024 bytes of a page, which ended within a character. The text reached a string of the node's report,
and protobuf refuses to encode invalid UTF-8.

**Fix.** `protostring.ReplaceInvalidUTF8` treats the whole report, and the whole result of `backup status`. Cleaning the text in the S3 store was
rejected, because paths and other errors reach the report by a dozen other ways.

**Cost.** Each report is encoded once more. **Test:** `TestErrorPageWithInvalidUTF8IsReportedAsABackupFailure`.
