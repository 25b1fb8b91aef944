# The records of a partition

## Problem

[Ordering by object key](order-by-object-key.md) made most of a key range one range in each keyspace. Four things did not divide: the counters of
the bucket record, garbage chunks (in time order), deliveries (by location), and the state of the whole bucket. Ownership and control are in
[partitions](partitions.md).

## Counters

| Option | Result |
|---|---|
| **Planned:** split at once, mark both sides' counters inexact, and recount | Not built. Eight shortcuts trust a counter, and each new one would have to know the mark. Usage stays exact only if the correction changes both records in one entry, so the partition could not leave its cell before the recount either |
| Each side keeps the total from before the split and its own change since | Not built. Callers would have to combine the answers of partitions that have been split again |
| **Kept:** count before the entry | No counter is ever inexact, and no shortcut changed |

The first step stores the boundary, and each later write to an upper key adds to `upperChange`. Any later view gives the upper usage at that step:
its count minus its `upperChange`. The total is known, so only the smaller side is scanned, and a cut at the tail scans no version.
The cost is one rule: a counter changes only through `addUsage`. `DeleteBucket` and an import break it, and so abandon the preparation.

**Wrong guess:** that the count would cost 5% of the move that follows. It took 0.5 to 0.9 s per million counted objects, beside 3.7 CPU-seconds for a move.
A hot range in the middle of a large bucket also waits for the count of a cold neighbour, which the planned design would have needed too.

## Garbage

| Option | Result |
|---|---|
| Order garbage by object key | Not built. Every scan would read a whole restore window of records that are not due |
| Copy the chunks to both sides, and filter by key | Not built. A merge would bring back acknowledged records |
| Keep a list of streams after merges | Not built. A busy stream never empties, and the record, which each entry writes, would grow by a key per merge |
| **Kept:** a partition has one stream, and a second one during a transfer | One mechanism divides, undoes an abandoned split, joins after a merge and prunes after a recovery |

Items keep their chunk sequence and ordinal, so IDs survive. `FetchGarbage` skips a partition during its transfer, and acknowledgements and the check
for `LOCATION_COLLECTED` read both streams. A transfer rewrites the garbage of one side through the log, so its time grows with the restore window.

- Two partitions allocate equal sequences. A merged chunk can have one ordinal twice, so items sort by ordinal and key, and a cursor names the key.
- The union of two delivered ranges has gaps. A bucket that has been split therefore confirms each match in the index of deliveries.
- A cursor has the key range to which its position applies. After a merge the scan finishes that range first. After a split it repeats the upper side. It omits nothing.
- The plan was to send IDs without a key to every partition. Instead a split waits until no such ID is delivered and unacknowledged, and then gives every record a key.
- The merged span takes the lower elapsed time, so no stored time is rewritten.

## State of the whole bucket

The first partition evaluates each such mutation, and publishes a revisioned `BucketState`. One idempotent exchange serves as the push, the pull and the probe.
Each answer names the next partition, so a publication is complete also with an outdated routing map.

`DeleteBucket` is evaluated twice: the decision is an ordinary mutation, with its deadline and its retry result. Without that second evaluation the closed state
ends after a second. Closing the partitions at once was rejected: repeated calls on a bucket with one non-empty or unreachable partition would keep
refusing writes in the empty ones. A probe therefore comes first.

The first version was sequential. With one commit per partition and three passes, a `DeleteBucket` of some hundred partitions would have missed its deadline. The routing map
now divides the work among 64 exchanges at a time.

**After a recovery** the record's `confirmedHistoryID` differs from the span's, and the partition refuses writes until it has compared revisions. The highest wins,
also against the first partition. Deleting the versions of a recovered partition whose bucket had been deleted was rejected: two stale partitions could give
that order to a third with new data. The partition revives the bucket instead, as the recovery of an unsplit bucket does.

A record whose bounds differ from its span is recounted. Garbage that a recovery leaves under another partition's start is lost. That leaks bytes and frees none.

**A partition that is lost as a whole** adopts the bucket's ID, so the gateway could not tell it from one that had lost a few writes, and `ResolveLocation` answered
`UNREFERENCED` for all its objects. A restore or an import still needed a flag, but the bytes were gone, whereas those of an unsplit bucket stay. A repair that finds no record
and no row now sets `hasLostAllRows`, and a write of another history then gets `NO_SUCH_BUCKET`, on which the gateway already keeps a blob. `PENDING` was rejected: the
collector would ask again for every lost object in each round. So was a bound on the deadline, which a wrong clock defeats. The cost is that later recoveries of those keys leak bytes.

## Retries

Results are stored by routing key, so both sides keep all of them. `DeleteObjects` can have several results under one request ID, each with its key range. A retry gets the
one with its `partition_key`, or applies the widest gap around that key. The table of results would take two of them with one deadline for copies, so their content is part of its hash.

## Import

| Option | Result |
|---|---|
| Each partition imports and appears by itself | Not built. A partition that has not started would list as empty |
| **Kept:** the import is part of the `BucketState` | It begins like a deletion, and one publication makes all versions visible |

Found by reading: the cache of bucket names was keyed by routing key. After a cancellation, a GET in the first partition would have let one in another partition
of the same cell return a version of the canceled import. The cache is now keyed by the partition's start.

A cell compares the locations of one partition. The command compares those of the whole file, with a second external sort.

## Tests

The model test of the index also runs on two stores, with splits, merges, moves and outdated steps inside batches, and recounts each partition after each step. It found
no bug in 3,000 cases. Of the first 35 mutants, one survived its test (a merge that forgets the upper sequence, which the key's latest version hid), and that test was corrected.
A simulation imports into a split bucket under random faults.

## Cost

`BenchmarkCalls` on an unsplit bucket, before and after the commit: 24 runs each, both binaries at once on pairs of reserved cores, which they exchanged.
Minimum, median and maximum in µs:

| Call | Before | After | Allocations |
|---|---|---|---|
| GET | 2.09, 2.79, 3.11 | 2.56, 2.82, 3.50 | 4, unchanged |
| GET of an absent key | 4.6, 6.0, 7.1 | 4.4, 5.8, 7.9 | 6, unchanged |
| LIST of 100 | 75, 80, 108 | 73, 84, 109 | 31, then 32 |
| PUT without garbage | 9.0, 10.9, 15.6 | 8.5, 10.6, 13.4 | 4, unchanged |
| PUT that releases a location | 14.3, 16.0, 18.3 | 13.7, 15.6, 17.5 | 4, unchanged |

The medians differ by -3 to +5%, well within the ranges. Of two earlier series, one of five runs showed no difference, and one of three runs had medians 5 to 35% higher after the commit.
In a CPU profile the added lookup of the partition takes 1% of the samples of the calls. Such a bucket stores the same bytes as before.

`BenchmarkSplit` divides a million objects and 250,000 garbage records, without a log (three runs on two pinned cores of a loaded machine):

| Step | Time |
|---|---|
| The median, from size estimates. 485,000 to 505,000 objects were above it | 4.8 to 7.9 ms |
| The count of one side, and of all garbage | 248 to 456 ms |
| The transfer of half the garbage, in 17 MB of effects | 240 to 323 ms |
| The entry of the split | 0.1 to 1.0 ms |
