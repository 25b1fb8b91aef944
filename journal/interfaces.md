# Every call through every interface

## Problem

The standard workload uses four calls, small records and the Go client. A slow path elsewhere would go unnoticed.
`go test ./test/interfaces -run '^$' -bench . -benchtime 300ms -timeout 1h` times all 23 methods through each interface and checks
the answers. The region has 3 data nodes and 4 cells on loopback, without TLS. "Large" and "many" mean one million.

## Figures

Exploratory: one run at commit c23f7bf on a 32-core machine that other work kept at a load average of 45 to 66. Each process hop
waited for a core, so compare rows and not absolute values. The table has the median in milliseconds, or calls per second for
concurrent callers. JSON and CLI times exclude the caller's decoding of the response.

| Call and shape | Go client | Router gRPC | Node gRPC | Router JSON | CLI |
|---|---|---|---|---|---|
| GetObject/small | 0.20 | 1.05 | 1.10 | 1.42 | 35.90 |
| GetObject/maximal | 0.95 | 1.56 | 1.91 | 2.22 | 37.09 |
| GetObject/absent | 0.22 | 0.86 | 1.27 | 1.53 | - |
| GetObject/64-connections | 29,701/s | 6,519/s | 8,804/s | 7,606/s | - |
| GetObject/4000-connections | 64,216/s | 15,435/s | 12,718/s | 20,798/s | - |
| PutObject/sequential | 2.38 | 3.96 | 4.30 | 4.47 | 41.99 |
| PutObject/random | 2.35 | 3.92 | 3.77 | 3.76 | 44.94 |
| PutObject/maximal | 2.47 | 4.33 | 4.26 | 4.95 | - |
| PutObject/64-connections | 10,242/s | 4,531/s | 5,148/s | 5,264/s | - |
| PutObject/64-contending | 10,827/s | 5,285/s | 5,315/s | 5,334/s | - |
| DeleteObject/small | 2.42 | 4.40 | 4.31 | 4.88 | 38.59 |
| DeleteObjects/1000 | 11.46 | 15.30 | 13.31 | 16.51 | - |
| ListObjects/100 | 0.37 | 1.92 | 1.72 | 2.27 | 40.57 |
| ListObjects/1000 | 1.84 | 4.64 | 4.54 | 4.61 | 48.62 |
| ListObjects/1000-maximal | 10.68 | 19.34 | 14.83 | 21.27 | 85.44 |
| PutObjectTagging/maximal | 2.46 | 6.02 | 5.08 | 4.14 | - |
| GetObjectTagging/maximal | 0.22 | 1.74 | 1.66 | 2.15 | - |
| ListObjects/large-delimited | 7.20 | 9.13 | 11.21 | 8.92 | 46.24 |
| GetBucketUsage/large | 0.16 | 1.43 | 1.29 | 1.19 | 39.27 |
| ListObjects/after-mass-deletion | 302.77 | 353.35 | 321.46 | 319.15 | 275.38 |
| GetObject/many-versions-current | 0.25 | 1.51 | 1.25 | 1.40 | 40.46 |
| GetObject/many-versions-oldest | 0.16 | 0.48 | 1.47 | 1.55 | 38.79 |
| PutObject/many-versions | 1.53 | 3.42 | 3.28 | 3.57 | 41.16 |
| DeleteObject/many-versions-newest | 2.14 | 4.18 | 3.83 | 4.04 | 44.71 |
| ListObjects/many-versions | 0.30 | 1.63 | 1.58 | 1.79 | 40.41 |
| ListObjectVersions/many-versions | 2.58 | 4.39 | 5.05 | 5.12 | 49.38 |
| ListBuckets/100 | 0.73 | 2.44 | 2.53 | 2.82 | 41.89 |
| ListBuckets/100-of-many-buckets | 586.61 | 563.62 | 494.40 | 564.15 | - |
| GetBucket/many-buckets | 0.22 | 1.29 | 1.70 | 1.47 | - |
| PutBucketVersioning/many-buckets | 2.18 | 3.97 | 4.19 | 3.91 | - |
| CreateBucket/many-buckets | 2.20 | 3.90 | 4.19 | 4.16 | 48.01 |
| DeleteBucket/many-buckets | 2.25 | 5.69 | 4.79 | 5.56 | 41.69 |
| CreateMultipartUpload/small | 2.16 | 4.07 | 4.15 | 4.00 | - |
| ListMultipartUploads/1 | 0.26 | 1.60 | 1.76 | 2.01 | - |
| ListMultipartUploads/1000 | 1.86 | 4.74 | 4.87 | 6.46 | - |
| UploadPart/1-parts | 2.12 | 4.54 | 3.73 | 3.68 | - |
| ListParts/1-parts | 0.30 | 1.82 | 1.83 | 2.09 | - |
| CompleteMultipartUpload/1-parts | 3.34 | 3.86 | 4.87 | 4.78 | - |
| AbortMultipartUpload/1-parts | 1.64 | 3.58 | 3.31 | 4.07 | - |
| GetObject/1-parts | 0.29 | 1.63 | 1.74 | 1.98 | - |
| DeleteObject/1-parts | 2.14 | 3.71 | 3.82 | 3.71 | 45.02 |
| UploadPart/10000-parts | 2.05 | 4.33 | 3.90 | 4.40 | - |
| ListParts/10000-parts | 2.18 | 5.48 | 5.74 | 8.28 | - |
| CompleteMultipartUpload/10000-parts | 24.81 | 37.92 | 26.20 | 72.04 | - |
| AbortMultipartUpload/10000-parts | 2.57 | 5.53 | 4.70 | 5.97 | - |
| GetObject/10000-parts | 0.92 | 2.89 | 2.33 | 2.63 | - |
| DeleteObject/10000-parts | 3.53 | 4.91 | 6.16 | 4.43 | 47.13 |
| FetchGarbage/1 | 0.34 | 1.47 | 1.47 | 1.82 | - |
| AcknowledgeGarbage/1 | 1.95 | 3.96 | 3.98 | 5.59 | - |
| FetchGarbage/1000 | 3.01 | 6.76 | 4.77 | 7.87 | - |
| AcknowledgeGarbage/1000 | 3.59 | 6.47 | 6.15 | 7.34 | - |
| ResolveLocation/after-1-writes | 0.30 | 1.83 | 1.61 | 2.15 | - |
| ResolveLocation/after-1000000-writes | 36.08 | 70.00 | 59.92 | 57.28 | - |

A CLI call is mostly process start: `cellindex version` took 33 ms on the same busy machine.

## Changes

| Change | Before | After |
|---|---|---|
| Listings are written as JSON directly, not by `protojson`. Encoding time of 1,000 entries, `BenchmarkListingJSON` | 3.25, 3.07, 3.03 ms | 0.24, 0.21, 0.21 ms |
| The router's gRPC server uses generated marshalling and stream workers. CPU of caller and router for a page of 1,000, stub cell, alternated | 909, 1,011, 935 µs | 661, 623, 636 µs |
| The same for a GET | 79, 83, 80 µs | 75, 74, 79 µs |

The two gRPC options were measured only together. The gain for a GET is close to the noise.

## Remaining gaps

- **`ListBuckets` scans the account.** Bucket records are in hash order, because everything that moves with a bucket must lie under
  its routing key. A cell now answers for 16,384 records per call, so other accounts get turns in between. That bounds the work of a call
  and does not shorten the page: 315 to 480 ms before and 494 to 587 ms after, in single runs at different loads. An index by name would
  fix it, but moves would have to filter a keyspace that is not ordered by routing key.
- **The first listings after a mass deletion step over the tombstones.** That took about 300 ms for a million. The store then compacts the
  range: in consecutive 2 s windows the median was 32 ms, then 0.15 ms, and it stayed there. Pebble's iterator cannot stop after a number of
  tombstones, so the page itself is not bounded.
- **`ResolveLocation` scans the bucket's pending garbage**, 36 ms for a million records.
- **Unary interfaces reach a fifth to a half of the Go client's rate.** They add a hop, and one exchange per call where the client batches.
