# Mutations that scanned inside their log entry

**Cases:** `upload-garbage-scan`, `upload-garbage-scan-after-move`, `relocation-scan`, `offer-scan`,
`delete-bucket-scan`.

**Found by** three independent testers: of garbage collection, of large requests, and of the core.

**Symptom.** One account's legal calls made other accounts' PUTs fail, and the leadership moved "because the disk is stalled".

| Calls | Scan in each evaluation |
|---|---|
| Writes to a key with 300,000 uncollected parts, after an election, a move or 65,536 deliveries | All those parts |
| `DeleteBucket` with too many open uploads | 16 MiB of keys, before the rejection |
| `UpdateObjectLocation` without `part_number` | Up to 10,000 parts |
| `DeleteObjects` that adds and removes a null marker 500 times | The tombstones of a purged history, 500 times |

**Cause.** Only the promotion of a version had a scan limit, and its check did not foresee entries that the request itself adds. The search
for the same mistake found two more: a rejected completion scanned unlisted parts, and `DeleteBucket` crossed the tombstones of finished
uploads.

**Fix.** These scans have a limit and precede the mutation's first write. At the limit, the mutation continues in the queue of
[long scans](../long-scans.md), and is evaluated again with the result, unless a write has outdated it.

- The first long search for an offered location also builds a Bloom filter of the bucket's delivered records, so later writes need none.
- A listing of a history records the bucket's last sequence, which bounds the scan for newer entries.
- A completion that omits most parts first looks up the listed ones.

A stored index of released parts was rejected: each overwrite would write 10,000 keys. A higher cost in admission control would bound
no scan.

**Cost.** Such a mutation takes two log entries, and gets `OVERLOADED` while its account has 32 queued. Filters take up to 16 MiB per
leader, and match more often above 4 million delivered records of a bucket. A successful `DeleteBucket` still scans its uploads, at most
100,000, and the tombstones between them in its entry. No format changes.

**Tests.** `internal/cell/index/lookahead_test.go` and `TestRelocationSearchesOutsideItsEntryDuringAMove`.
