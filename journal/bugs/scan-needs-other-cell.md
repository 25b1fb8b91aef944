# The scan of a partition's span needed the first partition's cell

**Case:** `scan-needs-other-cell`. **Found by** an independent tester of split buckets. With that cell lost, the scan failed after its timeout.

**Cause.** `ScanBuckets` is routed by its routing key alone, so a span that starts inside a bucket went to the bucket's first partition.

**Fix.** Such a span never lists that bucket. The client starts at the next routing key, or returns an empty page if the span ends before it. Routing by the span's start
key was rejected: during an upgrade, two leaders of different releases would redirect the call to each other.

**Cost.** None. **Test.** `TestScanOfASpanNeedsNoOtherCell`.
