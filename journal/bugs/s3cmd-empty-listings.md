# s3cmd saw every bucket as empty

**Found by** an independent tester of clients (`s3cmd-sees-no-objects`). `s3cmd ls` and `sync` found no object and exited 0, and
`sync --delete-removed --force` deleted the local files. 2a452cb has the same bug.

**Cause.** Every entry of a gateway's listing repeated the `xmlns` attribute, which S3 has only on the root. s3cmd removes the root's attribute,
and then looks for names without a namespace. `encoding/xml` writes an attribute on each element with an `XMLName` below one that has a namespace.

**Fix.** The root has its namespace as a plain attribute, so the entries get none.

**Test.** `ListingDocuments` requires exactly one `xmlns` in each listing, and failed without the fix.
