# A check did not cover the segments of backup layout 1

**Case:** J37.

**Found by** the developers, who had listed it as a limit to save requests.

A check covered one of the intervals of such segments.
It now lists them all, and reads one whose size has changed. That costs up to 87
requests per check, for one window after the upgrade. Test: `TestOneCheckCoversEverySegmentOfLayout1`.

That missed a segment that was truncated before the leader first listed it (`layout-1-truncation`). No stored size
exists to compare with, so a new leader now reads each segment once, in consecutive checks of 8,192 segments. That costs
up to 86,400 reads per term, for the same window. Tests: `TestCheckFindsALayout1SegmentTruncatedBeforeItsFirstListing`,
`TestConsecutiveChecksReadEachSegmentOfALongLayout1LogOnce`.
