# Ownership of spans, and their copy between cells.

FenceAdmitsWrites:
  package: internal/cell
  original: m.result.Error = errFenced return nil
  replacement: ''
  tests: TestFenceDelaysOnlyWritesOfTheSpan

FormerOwnerServes:
  package: internal/cell/ownership
  original: record != nil && record.Cell == s.Cell { return record
  replacement: record != nil { return record
  verify: --faults=move
  violation: valid-results

HandoffPrecedesCompleteCopy:
  package: internal/cell/ownership
  original: if !prepared.Includes(fence) {
  replacement: if false {
  tests: TestEveryInterleavingIsSafeAndRecoverable

TransitionIgnoresPhase:
  package: internal/cell/ownership
  original: outgoing.Phase != expected
  replacement: outgoing.Phase < 0
  tests: TestEveryInterleavingIsSafeAndRecoverable

MoveIsCanceledAfterHandoff:
  package: internal/cell/ownership
  original: 'outgoing := s.Outgoing[position]; outgoing.Phase == HandedOff'
  replacement: 'outgoing := s.Outgoing[position]; false'
  tests: TestEveryInterleavingIsSafeAndRecoverable

CanceledMoveStarts:
  package: internal/cell/ownership
  original: 'case s.isCanceled(move.ID):'
  replacement: 'case false:'
  tests: TestCancelRefusesLateStartAndIsBounded

RunningMoveIsReportedCanceled:
  package: internal/cell/ownership
  original: 'Canceled: !found && !willRevoke'
  replacement: 'Canceled: (!found || outgoing.Proof == nil) && !willRevoke'
  tests: TestSourceDecidesNothingBeforeTheHandoff

IncompleteCopyIsActivated:
  package: internal/cell/ownership
  original: if !receipt.Includes(verified.fenceSequence) {
  replacement: if false {
  tests: TestActivateRefusesIncompleteCopy

BatchIsAppliedOutOfOrder:
  package: internal/cell/ownership
  original: from != r.Progress
  replacement: 'false'
  tests: TestEveryInterleavingIsSafeAndRecoverable

SpanTimeRestartsAtDestination:
  package: internal/cell/ownership
  original: record.TimeOffset += offset + skippedTime
  replacement: ''
  tests: TestActivateContinuesSpanTime

ExpiredResultsAreNotSkipped:
  package: internal/cell/ownership
  original: record.TimeOffset += offset + skippedTime
  replacement: record.TimeOffset += offset
  tests: TestActivateContinuesSpanTime

JournalOmitsWrites:
  package: internal/cell
  original: changes.Set(key, value)
  replacement: ''
  tests: TestCopyEqualsSourceWhateverTheWritesAroundTheCursor

JournalOmitsDeletions:
  package: internal/cell
  original: changes.Delete(key)
  replacement: ''
  tests: TestCopyEqualsSourceWhateverTheWritesAroundTheCursor

JournalOmitsRangeDeletions:
  package: internal/cell
  original: changes.DeleteRange(bounds)
  replacement: _ = bounds
  tests: TestBucketDeletedAfterItsCopyLeavesNoKeyAtTheDestination

JournalOmitsRetryResults:
  package: internal/cell
  original: kv.OperationSet && key[0] == dedup.Keyspace
  replacement: kv.OperationSet && false
  tests: TestCopyEqualsSourceWhateverTheWritesAroundTheCursor

EndedMoveLeavesData:
  package: internal/cell
  original: deleteSpans(writer, next.ListUnusedSpans(move)...)
  replacement: ''
  tests: TestDiscardDeletesTheCopyAndRefusesLateBatches

BucketCacheOutlivesMove:
  package: internal/cell
  original: e.buckets.Invalidate(index.Revision(e.sequence)) e.offers
  replacement: e.offers
  test_package: internal/cell/move
  tests: TestListBucketsIncludesBucketCreatedWhileTheSpanWasInAnotherCell

DigestMismatchIsIgnored:
  package: internal/cell/move
  original: actual != oldest.expected
  replacement: 'false'
  tests: TestCanceledMoveLeavesTheSourceServingAndCanBeRepeated

SourceFinishesBeforeActivation:
  package: internal/cell/move
  original: 'if err != nil { return fmt.Errorf("activate'
  replacement: 'if false { return fmt.Errorf("activate'
  tests: TestSourceKeepsItsCopyUntilTheDestinationHasActivated

FenceHasNoTimeout:
  package: internal/cell/move
  original: time.AfterFunc(fenceTimeout,
  replacement: time.AfterFunc(time.Hour,
  tests: TestMoveSurvivesEachFaultAtEachStep

FailedCutoverStaysFenced:
  package: internal/cell/move
  original: err := s.leader.Transitions.Unfence(s.move).Wait(ctx)
  replacement: err := ctx.Err()
  tests: TestMoveSurvivesEachFaultAtEachStep

DegradedCellReceivesSpan:
  package: internal/cell/move
  original: cmp.Or(result, r.leader.Stager.CheckCanReceiveSpans())
  replacement: cmp.Or(result)
  tests: TestMoveWaitsForADegradedDestination

ProofIsNotVerified:
  package: internal/cell/ownership
  original: '!hmac.Equal(proof[:sha256.Size], computeMAC(move, proof[sha256.Size:]))'
  replacement: 'false'
  tests: TestActivateRefusesAlteredProof

EpochIsReused:
  package: internal/cell/ownership
  original: if record.Epoch >= move.Epoch { return newRefusal
  replacement: if false { return newRefusal
  tests: TestStartMoveRefusals

MovesOverlap:
  package: internal/cell/ownership
  original: if other.Span.Overlaps(move.Span) { return newRefusal
  replacement: if false { return newRefusal
  tests: TestStartMoveRefusals

FollowerReadsSpanOfOtherCell:
  package: internal/cell
  original: 'record := c.findOwnedRecord(state, call)'
  replacement: 'record := state.FindRecord(call.getPosition()); if record == nil { call.result = c.newRedirect(state, call.getPosition()) }'
  verify: --faults=move
  violation: valid-results

ShippedFileIsNotVerified:
  package: internal/storage/shipping
  original: output.checksum != chunk.PrefixChecksum
  replacement: 'false'
  tests: TestFetchReplacesADamagedPartialFile

EntryIsAcknowledgedWithoutItsTable:
  package: internal/replica
  original: 'message.Entries = entries[:min(i, len(message.Entries))]'
  replacement: ''
  tests: TestEntryCommitsOnlyOnceAMajorityHasItsTable

ImportCommitsDuringAMove:
  package: internal/cell
  original: b.importer.findScope(e.state, e.time, bucket.GetPartition().Start())
  replacement: 'index.Scope{Key: bucket.GetPartition().First}, error(nil)'
  tests: TestImportBatchIsRefusedOnceAMoveHasStarted
