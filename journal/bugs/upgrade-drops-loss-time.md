# A leader of the previous release erased the time of a recovery

> **Superseded** by [unverified-imports](../unverified-imports.md).

**Found by** an independent tester of imports, on real processes.

**Symptom.** This release recovered a cell of protocol version 3 with `--accept-freed-locations`. After one bucket move and the rest of the upgrade, an import accepted a freed location.

**Cause.** The times of a recovery and of its delivery loss were only in the span records. A leader of the previous release encodes those without the new fields in every
change of ownership, and does not send them with a span. The time of the recovery itself was not written at all before an upgraded node led.

**Fix.** A recovery or restore before protocol version 4 also stores its spans and their times in the cell's fence. Only upgraded nodes store fences, and each gets them by
gossip. An import takes the maximum of the record and the fences for its routing key, in whichever cell that is. An upgraded leader copies the times into the records
when its term starts and after each change of ownership, so that backups have them.

| Option | Decision |
|---|---|
| A separate key in the cell | Rejected: a leader of the previous release would not move it with a span |
| The region's retention settings | Rejected: a command of the previous release can replace them, and imports into all other cells would need the confirmation |

**Cost.** A fence grows by one record for each span of such a recovery. A recovery that fails after it has stored its fence leaves the times too, so an import can need a confirmation
without a loss.

**Restored regions** have no fences, and [mark the loss themselves](region-restore-drops-loss-time.md).

**Tests.** `TestRecoveryDuringUpgrade`, `TestFenceKeepsTheTimesOfRecoveriesBeforeProtocolV4`, `TestLeaderStoresTheRecoveryTimesOfAFence`.
