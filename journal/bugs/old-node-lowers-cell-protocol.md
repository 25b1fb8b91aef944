# A recovery through a node of cc5e1e73 lowered a cell's protocol version

**Case:** `old-node-lowers-cell-protocol`.

An independent tester of upgrades found it in a build from before the release. `cell recover` through an old node restarted a cell of version 6
at version 5. Its replicas went to old nodes, and a bucket that was cut over had two owners.

**Cause.** A node accepted the order of any sender with version 5, which was the current one when the check was written.

**Fix.** The node and the command line compare with the current version, whichever that is.

**Tests.** `TestNodeStartsNoIncarnationThatAnEarlierReleaseOrders`, `TestCellIsRecoveredOnlyByUpgradedNodes`.
