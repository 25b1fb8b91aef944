# Bucket documents, front-end attributes, scans and lifecycle

**Problem.** A policy had nowhere to live, no call listed a region's buckets, and a tag or location cost one GET per
object (issue 52).

## Documents

They are part of `BucketConfiguration`, so restores, exports and the publication to partitions already cover them. The
price is that each change rewrites all of them, hence the limit of 256 KiB. At first, a PUT to a bucket with Object Lock
read them too, to find the default retention. With 256 KiB that took 534 µs of the cell's ordered step instead of 18 (one run
of `BenchmarkPutWithDefaultRetention`). The default is now copied into the bucket record, and both take 17 to 33 µs.

A front end must learn of a change without a further call, and other buckets must pay nothing.

| Option | Why not |
|---|---|
| The revision in every reply | A GET reads one key and not the bucket record, so this would double its lookups |
| Reading the configuration record for the revision | It can have 256 KiB |
| A revision per document | A reply would need a list |
| **One revision, copied into the bucket record only while there are documents** | Chosen. `GetBucket`, which precedes each write, returns it. `GetObject` does on request |

Revision 0 therefore repeats, but always means "no documents", so a cache and a conditional write remain right.

## Conditions for expiry

Writing the gateway's lifecycle worker showed that tags and the revision, which the issue asks for, are not enough.

- A noncurrent version becomes current when its successor is deleted. `if_noncurrent` covers that.
- In a suspended bucket, a PUT replaces a `null` delete marker by a `null` version. Removing the expired marker by its ID
  would delete that version, and no condition could match a marker. `if_match_write_id` now can.

The count of newer noncurrent versions has no condition, and an abort of an upload has none either.

## Scans

`ScanBuckets` gives a split bucket to the span with its first key, without usage. One entry per partition would count
objects twice or not at all when a merge falls between two pages. Usage per storage class is not built: it needs further
counters in every bucket that has a class, and a recount of the existing ones.

Details are written straight from the stored attributes, like the rest of a listing.

| `BenchmarkScans`, one core, cached, with the encoding of the reply | Three runs | Target |
|---|---|---|
| Buckets per second | 691,000, 710,000, 751,000 | 500,000 |
| Objects with a location and two tags per second | 1,337,000, 1,412,000, 1,511,000 | 500,000 |

These omit the network and the client, and a busy node paces `ScanBuckets` as background work. In `BenchmarkCalls` the
number of allocations is unchanged, and the reply of a GET is one size class larger: 581 bytes instead of 549.

## The gateway

versitygw checks locks before each write, by its own clock and with further calls. The gateway tells it that there are
none, and leaves the check to the commit. It has no lifecycle routes, so a middleware replaces its 501 after it has
authenticated the request. A body that ends within fasthttp's first 8 KiB never reaches a handler, and only an error text
makes versitygw answer it with 400.

Of ceph/s3-tests (5b39871, `test_s3.py` without the tests of bucket logging), 282 passed before. These still pass, and so
do the 39 of Object Lock and the 35 of lifecycle without transitions, for 361 in all. The lifecycle tests ran with
`lc_debug_interval = 10` and `--lifecycle-day 8s`. Three wait exactly two intervals for a rule of one day, which S3's
rounding to midnight can use up entirely.
