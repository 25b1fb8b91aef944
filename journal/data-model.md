# Storage layout of the data model

> **Superseded in part:** the lack of an index by location, by [location-reuse](location-reuse.md).

## Problem

A lookup in Pebble costs microseconds and everything around it costs tens of nanoseconds, so the layout decides the cost
of a call. The goals: one lookup per GET, one stored key per object also in a versioned bucket, and listings whose cost does
not depend on history. `TestStorageCostOfCommonCalls` pins the counts below.

| Call | Lookups | Keys written |
|---|---|---|
| GET, also of a multipart object | 1 | |
| PUT of a new key | 2 | object, bucket record |
| PUT over a key | 2 | object, bucket record, and a garbage chunk or the old version |
| DELETE of an object with 10,000 parts | 2 | 4 |
| LIST | 1 seek, and 1 more per common prefix | |

The bucket record and the garbage chunk are written once per bucket and log entry.

## Decisions

The rejected options were compared by operation count and were not built.

- **Current versions have their own keyspace.** With all versions under `key, sequence`, a GET is a seek that cannot use a
  bloom filter, and LIST steps over every delete marker. Keeping the current version in both places doubles the keys of a
  versioned bucket. Here an overwrite moves the old version, which it had to read anyway, and `ListObjectVersions` merges two iterators.
- **Two fixed slots in the history.** A latest delete marker and the null version must be found without a scan. The marker has the highest
  slot. A null version from before versioning is always oldest, so it needs no sequence and takes slot 0; a later one leaves a pointer there.
- **Keys are shifted by one, not escaped.** UTF-8 has no byte above 0xf4, so adding 1 frees 0x00 as a terminator and keeps the length.
- **The bucket record is never deleted.** Its names then never change, so a cache of verified names needs no invalidation, not even
  by a move, and GET and LIST skip the record. The cost is one small record per name ever used.
- **Parts stay where they were uploaded.** Completion writes a manifest of numbers and sizes, and a garbage item refers to the
  whole upload. Copying locations into the version and again into the garbage would let one batch delete write gigabytes.
- **No index by location** (superseded for garbage by [location-reuse](location-reuse.md))**.** It would add a key to every PUT, for a call that only follows a front end's crash. `ResolveLocation` scans.
- **Hand-written values.** A version with an MD5 ETag, a 32-byte location, a size under 2 MiB and a common content type takes 60 bytes, or 3 more with a version ID.

## Measurements

`go test ./internal/index -bench Calls`: 200,000 cached objects, uniform keys, batches of 16, before the store had a row cache.
Exploratory figures from a shared 32-core machine.

| Call | Time | Allocations |
|---|---|---|
| GET | 6.5 to 8.0 µs | 4 |
| GET of an absent key | 4.7 µs | 6 |
| LIST of 100 | 58 to 87 µs | 16 |
| PUT over a key, with prefetch and apply | 22 µs | 8 |

Pebble's lookup is 88% of a GET, so the remaining gains are in the store. In a LIST the bucket record was about 5% of the
profile. Skipping it saves a lookup and two allocations, but the time did not change measurably: 58, 86 and 77 µs before,
87, 77 and 77 µs after, alternated.

`DeleteBucket` first removed uploads with a range tombstone. Each of those slows the store's reads until the next flush, so it
now uses point deletions for up to 100 keys.
