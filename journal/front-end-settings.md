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
| **One revision, copied into the bucket record only while there are documents** | Chosen. Every write and every read that loads the record returns it. `GetObject` and `ListObjects` do on request |

One function sets the field of any reply by reflection, so a new method needs only the field. Only buckets with documents run it.

Revision 0 therefore repeats, but always means "no documents", so a cache and a conditional write remain right.

## Conditions for expiry

Writing the gateway's lifecycle worker showed that tags and the revision, which the issue asks for, are not enough.

- A noncurrent version becomes current when its successor is deleted. `if_noncurrent` covers that.
- In a suspended bucket, a PUT replaces a `null` delete marker by a `null` version. Removing the expired marker by its ID
  would delete that version, and no condition could match a marker. `if_match_write_id` now can.

The count of newer noncurrent versions has no condition, and an abort of an upload has none either.

## Scans

`ScanBuckets` gives a split bucket to the span with its first key. One entry per partition would count objects twice or
not at all when a merge falls between two pages. The client therefore completes the entry with `GetBucketUsage`, which
already checks that its answers tile the bucket. That makes a page depend on further cells, so the gateway's lifecycle
worker sets `omit_usage`. Details are written straight from the stored attributes, like the rest of a listing.

## Usage per storage class

| Option | Why not |
|---|---|
| Add up a listing | A billion objects take a quarter of an hour of a core, and the sum is of no single time |
| A record per class | One more write for each batch, and one more kind for splits, merges, repairs and imports |
| A counter per class in the bucket record | A bucket with one class would store and update its totals twice |
| **The lowest class has what the others leave** | Chosen. No class adds no byte, and one of S3's adds 2. It is a comparable field of `usage`, so splits, merges and imports add and subtract it with their existing code |

A class is any text of 2 KiB, so the record needs a limit. Refusing the 33rd class would break existing programs and
restores. The partition instead reports no classes until it is empty. The first draft had a flag for "unknown", which an
older node would have left false. An empty list beside a positive total now says that.

Buckets of earlier releases are counted by the migration. A count in a snapshot plus the changes since, as for a split,
would start again after each failover. A stored cursor over the storage keys does not: a write counts a version behind
the cursor in its class, and any other in the empty class. A step reads up to 4,096 rows inside its log entry, after the
plan has loaded their blocks. The parts of open uploads are not divided by class.

## Measurements

On cores that ran nothing else, in a busy 32-core VM. The scans are `BenchmarkScans` on one core, cached, with the encoding
of the reply. They omit the network and the client, and a busy node paces `ScanBuckets` as background work.

| Entries per second | Three runs | Target |
|---|---|---|
| Empty buckets, before classes | 691,000, 710,000, 751,000 | |
| Buckets with one class, 7 allocations each | 466,000, 394,000, 434,000 | 500,000 |
| The same with 1 allocation each, alternating with the row above | 670,000, 649,000, 670,000 | 500,000 |
| Objects with a location and two tags | 1,999,000, 1,209,000, 1,170,000 | 500,000 |

On a core that was shared with builds, the third row gave 705,000, 327,000 and 641,000.

| `BenchmarkCalls`, alternating, µs | Before this issue (2688b625) | Before classes (dfe788a0) | After (999ab6e1) |
|---|---|---|---|
| GET | 2.7, 2.5, 3.1, 2.2, 2.6 | 2.4, 3.0, 3.0, 3.0, 2.9 | 2.7, 3.1, 2.2, 2.0, 2.8 |
| Overwrite without a class | 7.1, 10.5, 10.8, 10.5, 9.1 | 4.8, 5.0, 5.4, 6.9, 6.8 | 5.6, 6.3, 5.1, 6.7, 6.5 |
| Overwrite with one class | | 7.8, 7.6, 7.5 | 6.1, 6.6, 7.8 |
| Overwrite with three classes | | | 6.5, 8.0, 7.5 |

The first column lacks other changes of the write path too. The runs vary by more than any difference between the last
two. In a profile, all of `updateUsage` takes 0.15 µs of an overwrite without a class, and 0.18 µs with one. Both make 4
allocations as before, and three classes make 5. The reply of a GET is one size class larger: 580 bytes instead of 552.

## The gateway

versitygw checks locks before each write, by its own clock and with further calls. The gateway tells it that there are
none, and leaves the check to the commit. It has no lifecycle routes, so a middleware replaces its 501 after it has
authenticated the request. A body that ends within fasthttp's first 8 KiB never reaches a handler, and only an error text
makes versitygw answer it with 400.

Of ceph/s3-tests (5b39871, `test_s3.py` without the tests of bucket logging), 282 passed before. These still pass, and so
do the 39 of Object Lock and the 35 of lifecycle without transitions, for 361 in all. The lifecycle tests ran with
`lc_debug_interval = 10` and `--lifecycle-day 8s`. Three wait exactly two intervals for a rule of one day, which S3's
rounding to midnight can use up entirely.

The same 361 passed again with classes and revisions. The run before it showed a [late end of retentions](object-lock.md#clocks).
awscli 1.45 set and read Object Lock, bucket tags, object attributes and lifecycle rules, with equal results on a whole
bucket and on one split between two cells. In the latter kind, 2,610 legal holds raced the lifecycle worker for 70 s while
nodes were killed 9 times: 1,187 were acknowledged and all of those versions survived, and 1,423 came too late.

A gateway without a bucket's rules in its cache read them from the first partition, and so waited 2 s for each call while
that was down. `GetBucketConfiguration` now takes a key, whose partition has a copy with the revision of its replies.
