# The methods through each interface, again

**Problem.** [interfaces](interfaces.md) timed 23 methods. The API has grown since, and the read path has changed. `BenchmarkInterfaces` now also has the
methods for settings and locks. It has no shape for `PutVersion`, standby buckets or the change feed.

## The gaps

| Gap | Cause | Outcome |
|---|---|---|
| A large JSON request takes up to three times as long as through the Go client | `protojson` decodes by reflection, and a second pass checked its Base64 | **Fixed** for the router, as below. The table's JSON latency includes the caller's own `protojson` encoding |
| A small call through a router costs the servers 3 to 10 times the CPU | A call per packet, and gRPC's or `net/http`'s server | [Open](router-overload.md#cpu-per-call) |
| A command takes about 28 ms, whatever it does | Some 2,500 page faults, and the initializers of the one binary's dependencies, of which none takes much over 1 ms | Open. Our own packages have about 2 ms of it |
| Deleting the last version after a purge takes about 20 ms | It steps over the purge's tombstones | Known from [interfaces](interfaces.md#remaining-gaps) |

## The transcoder

The router converts ordinary JSON to the binary format, for the generated decoder. It leaves everything else to `protojson`: other escapes than those of quotes and slashes,
negative or non-decimal numbers, `null`, and every error. So the accepted language and the messages are unchanged, which a fuzz test compares.
A decoder per message, like the [writer](interfaces.md#cost-of-the-unary-interfaces), would need an edit for each new field. `BenchmarkUnmarshal` on a busy VM, two runs:

| Request | `protojson` | Transcoder |
|---|---|---|
| GetObject, µs | 5.2, 5.4 | 2.0, 2.4 |
| Its allocations | 21 | 5 |
| CompleteMultipartUpload of 10,000 parts, ms | 34, 32 | 10, 12 |

## The table

One short run each, with `-large-count 100000` and without TLS. The latency, in ms, is the median with one caller on ten otherwise idle cores of a busy VM, with the transcoder.
The CPU of all servers per call at saturation, in µs, is from three shared cores and before the transcoder, so it shows only large ratios.

| Call | Go client | gRPC | JSON | Command | CPU: Go client | gRPC | JSON |
|---|---|---|---|---|---|---|---|
| GetObject, small | 0.23 | 0.66 | 0.69 | 30 | 23 | 130 | 200 |
| GetObject, maximal | 0.44 | 1.1 | 1.2 | 26 | 200 | 440 | 360 |
| GetObject, absent | 0.3 | 0.89 | 0.87 | | 11 | 79 | 130 |
| PutObject, sequential | 0.42 | 0.91 | 1 | 35 | 29 | 110 | 170 |
| PutObject, random | 0.43 | 0.97 | 1 | 28 | 34 | 95 | 130 |
| PutObject, maximal | 0.57 | 1.1 | 1.3 | | 320 | 430 | 510 |
| PutObject, contended | 0.49 | 0.96 | 1.1 | 26 | 28 | 100 | 150 |
| DeleteObject, small | 0.46 | 1 | 1 | 28 | 48 | 100 | 130 |
| DeleteObjects, 1000 | 6.7 | 9.2 | 13 | | 11,000 | 16,000 | 22,000 |
| ListObjects, 100 | 0.36 | 1.2 | 1.3 | 30 | 110 | 240 | 330 |
| ListObjects, 1000 | 1.2 | 3.2 | 3.8 | 32 | 920 | 1,500 | 1,700 |
| ListObjects, 1000-maximal | 11 | 12 | 10 | 46 | 12,000 | 15,000 | 13,000 |
| PutObjectTagging, maximal | 0.99 | 1.7 | 1.9 | | 340 | 720 | 1,000 |
| GetObjectTagging, maximal | 0.63 | 1.3 | 1.5 | | 140 | 160 | 260 |
| ListObjects, large-delimited | 0.34 | 0.89 | 0.97 | 28 | 90 | 200 | 230 |
| GetBucketUsage, large | 0.37 | 1 | 1 | 31 | 5.7 | 76 | 190 |
| ListObjects, after-mass-deletion | 0.28 | 1.1 | 0.97 | 28 | 140 | 230 | 210 |
| GetObject, many-versions-current | 0.24 | 0.79 | 0.86 | 27 | 16 | 64 | 130 |
| GetObject, many-versions-oldest | 0.23 | 0.83 | 0.75 | 27 | 13 | 80 | 120 |
| PutObject, many-versions | 0.48 | 1 | 1.1 | 31 | 23 | 77 | 140 |
| DeleteObject, many-versions-newest | 0.51 | 1.3 | 1.2 | 31 | 37 | 98 | 160 |
| ListObjects, many-versions | 0.22 | 0.68 | 0.81 | 31 | 23 | 110 | 190 |
| ListObjectVersions, many-versions | 1.2 | 2.7 | 3.1 | 31 | 1,300 | 2,000 | 2,500 |
| ListObjectVersions, large | 1.1 | 2.8 | 3.2 | 31 | 700 | 1,400 | 1,600 |
| DeleteObjects, versions-of-1000-keys | 9.5 | 12 | 17 | | 26,000 | 17,000 | 16,000 |
| DeleteObjects, 1000-versions-of-one-key | 13 | 16 | 19 | | 45,000 | 19,000 | 27,000 |
| DeleteObject, after-purge-of-many-versions | 19 | 27 | 24 | 55 | 300 | 150 | 230 |
| ListBuckets, 100 | 0.7 | 1.5 | 1.4 | 32 | 210 | 510 | 790 |
| ListBuckets, 100-of-many-buckets | 0.76 | 1.6 | 1.6 | | 240 | 580 | 490 |
| ListBuckets, 10000-of-many-buckets | 17 | 20 | 21 | | 29,000 | 25,000 | 42,000 |
| ListBuckets, after-each-creation | 1.7 | 2.6 | 3.2 | | 400 | 650 | 750 |
| PutObject, many-buckets | 0.55 | 1.2 | 1.2 | 31 | 82 | 200 | 190 |
| GetBucket, many-buckets | 0.39 | 0.88 | 0.87 | | 30 | 100 | 170 |
| PutBucketVersioning, many-buckets | 0.53 | 1.1 | 1.1 | | 37 | 100 | 170 |
| CreateBucket, many-buckets | 0.53 | 1.2 | 1.3 | 30 | 42 | 95 | 180 |
| CreateBucket, many-accounts | 0.62 | 1.1 | 1.1 | 28 | 67 | 140 | 280 |
| DeleteBucket, many-buckets | 0.53 | 1.2 | 1.3 | 30 | 86 | 140 | 210 |
| CreateMultipartUpload, small | 0.5 | 0.98 | 1.1 | | 29 | 120 | 160 |
| ListMultipartUploads, 1 | 0.41 | 0.89 | 0.97 | | 20 | 83 | 150 |
| ListMultipartUploads, 1000 | 1.6 | 3.1 | 3.1 | | 1,000 | 1,400 | 1,800 |
| UploadPart, 1-parts | 0.52 | 1.1 | 1.2 | | 35 | 130 | 200 |
| ListParts, 1-parts | 0.41 | 0.99 | 0.96 | | 46 | 170 | 130 |
| CompleteMultipartUpload, 1-parts | 0.59 | 1.4 | 1.4 | | 120 | 210 | 340 |
| AbortMultipartUpload, 1-parts | 0.55 | 1.4 | 1.3 | | 58 | 81 | 240 |
| GetObject, 1-parts | 0.22 | 0.71 | 0.81 | | 23 | 91 | 170 |
| DeleteObject, 1-parts | 0.55 | 1.3 | 1.4 | 28 | 54 | 120 | 210 |
| UploadPart, 10000-parts | 0.54 | 1.2 | 1.3 | | 35 | 120 | 170 |
| ListParts, 10000-parts | 1.8 | 3.2 | 3.8 | | 1,100 | 2,000 | 2,200 |
| CompleteMultipartUpload, 10000-parts | 16 | 28 | 51 | | 31,000 | 36,000 | 88,000 |
| AbortMultipartUpload, 10000-parts | 0.72 | 1.7 | 1.7 | | 1,800 | 2,800 | 1,900 |
| GetObject, 10000-parts | 0.54 | 1 | 0.97 | | 410 | 460 | 520 |
| DeleteObject, 10000-parts | 0.79 | 2 | 1.9 | 28 | 570 | 1,300 | 2,100 |
| FetchGarbage, 1 | 0.76 | 1.5 | 1.4 | | 1,000 | 540 | 730 |
| AcknowledgeGarbage, 1 | 0.72 | 1.4 | 1.7 | | 390 | 550 | 580 |
| FetchGarbage, 1000 | 9.8 | 12 | 12 | | 14,000 | 15,000 | 23,000 |
| AcknowledgeGarbage, 1000 | 5.5 | 6.6 | 6.8 | | 11,000 | 15,000 | 16,000 |
| ResolveLocation, after-1-writes | 0.45 | 1.3 | 1.3 | | 25 | 77 | 150 |
| ResolveLocation, after-100000-writes | 0.51 | 1.4 | 1.5 | | 61 | 160 | 200 |
| PutBucketConfiguration, small | 0.76 | 1.6 | 1.7 | | | | |
| PutBucketConfiguration, large | 0.84 | 1.8 | 3 | | | | |
| GetBucketConfiguration, small | 0.49 | 1.1 | 1.2 | | | | |
| GetBucketConfiguration, large | 0.78 | 1.6 | 2.2 | | | | |
| PutObjectLockConfiguration, small | 0.55 | 1.3 | 1.2 | | | | |
| GetObjectLockConfiguration, small | 0.37 | 0.87 | 1 | | | | |
| PutObjectRetention, small | 0.51 | 1.2 | 1.2 | | | | |
| PutObjectLegalHold, small | 0.52 | 1.1 | 1.1 | | | | |
| PutFrontEndAttributes, large | 0.46 | 1.2 | 1.2 | | | | |
| UpdateObjectLocation, small | 0.55 | 1.2 | 1.2 | | | | |
| ScanBuckets, 100 | 0.66 | 1.5 | 2.4 | | | | |
