# The gateway took unknown requests for a plain PUT or DELETE

**Cases:** `gateway-presigned-copy`, `gateway-post-filename`, `gateway-delete-condition`, `gateway-if-range`,
`gateway-encryption-overwrite`, `gateway-append-overwrite`, `gateway-condition-ignored`, `gateway-checksum-ignored`,
`gateway-configuration-deletes-bucket`.

## Problem

Two independent testers, of clients and of connectors, found requests that succeeded with another meaning.

| Request | Effect |
|---|---|
| `UpdateObjectEncryption`, an append, a presigned copy | The request's body replaced the object |
| `DELETE ?metadataConfiguration` | The bucket was deleted |
| POST uploads to `uploads/${filename}` | All files overwrote that literal key |
| An empty ETag, an ETag list, `If-None-Match` or `If-Unmodified-Since` on a DELETE | The condition was dropped |
| A stale `If-Range` | A download mixed two versions |
| `x-amz-checksum-*`, `x-amz-mp-object-size`, `MfaDelete`, `x-amz-*` in a query | Ignored |
| A copy of a delete marker | 405 instead of 400 |

## Cause

versitygw routes by the subresources that it knows and falls back to the plain method. It passes its backend the headers
that it knows, and drops the rest. The gateway used a part of those. Nothing checked for inputs that nobody had read.

## Fix

`checkRequest` runs before the router, and accepts only what the table in `operations.go` lists for the operation. Form
fields and XML elements have such lists too. Checksums, `If-Range`, ETag lists of reads and headers in a query are now
implemented. The table also caught an empty `x-amz-copy-source`, `Content-Range`, and a misspelled or empty element
of `DeleteObjects`.

A list of refused names would have missed S3's next operation. A copy source in the query is refused, because routing
needs the header before the signature check, which rejects an added header. `${filename}` is refused, because versitygw
discards the file's name. Copying `x-amz-meta-*` from the query to the headers had no effect: versitygw parses those from
the bytes that it received.

## Cost

A header that was ignored, such as `x-amz-acl: public-read`, now fails the request. A completion with checksums reads its
parts again, up to three times.

## Tests

`TestOperations` in `examples/s3gateway`: `RefusedRequests`, `PresignedHeaders`, `FormUploads`, `ReadConditions`,
`CopiedDeleteMarker` and `MultipartChecksums`.

**A regression.** An independent tester of the fix found that `cp`, `mv` and `modify` of s3cmd got 501 (`gateway-refuses-s3cmd`).
It sends `x-amz-metadata-directive` when it creates an upload, and repeats response headers. These have no effect in S3, and are
now accepted. `TestHeadersOfS3cmdAreAccepted` covers it.
