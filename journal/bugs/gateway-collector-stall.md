# One lost cell stalled the gateway's collector

**Case:** `gateway-collector-stall`.

An independent tester of clients stopped a cell during uploads. With 19 labels of that cell and an interval of 1 s,
garbage of a healthy cell remained after 90 s.

**Cause.** One loop handled all spans and labels, and each call to the lost cell took its timeout of 10 s.

**Fix.** Each span, and each cell's set of labels, is a task that starts at every interval unless it is still running.
Parallel calls within one round would still have made every round wait for the lost cell.

**Cost.** Up to one concurrent call per span and one per cell, instead of one in all.

**Test.** `TestLostCellDoesNotDelayCollection`.
