PartsAreNotCompared:
  package: internal/cell/index
  original: bytes.Equal(before, after) && !isMultipart(before)
  replacement: bytes.Equal(before, after)
  tests: TestRestoreUndoesTheUpdateOfAPart

LastRestoreIsForgotten:
  package: internal/cell/index
  original: 'case err != nil || record.id < o.ID:'
  replacement: 'case err != nil || record.id <= o.ID:'
  tests: TestAttemptsOfARestoreTakeEffectAtMostOnce

DeliveredGarbageIsIgnored:
  package: internal/cell/index
  original: if err != nil || bounds.lastDeliveredChunk <= earlier.lastSequence {
  replacement: if _ = bounds; b.delivered.firstChunk <= earlier.lastSequence {
  tests: TestRestoreIsRejectedOnceLaterGarbageIsDelivered

PartialStoreIgnoresAFailedFlush:
  package: internal/storage
  original: return cmp.Or(batch.Commit(pebble.NoSync), s.health.getFailure())
  replacement: return batch.Commit(pebble.NoSync)
  tests: TestPartialStoreFlushesNothingWithoutFreeSpace
