# Ownership of spans, and their copy between cells.

FenceAdmitsWrites:
  package: internal/cell
  original: m.result.Error = errFenced return nil
  replacement: ''
  test_package: internal/cell/move
  tests: .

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
  tests: .

TransitionIgnoresPhase:
  package: internal/cell/ownership
  original: outgoing.Phase != expected
  replacement: outgoing.Phase < 0
  tests: .

MoveIsCanceledAfterHandoff:
  package: internal/cell/ownership
  original: 'outgoing := s.Outgoing[position]; outgoing.Phase == HandedOff'
  replacement: 'outgoing := s.Outgoing[position]; false'
  tests: .

CanceledMoveStarts:
  package: internal/cell/ownership
  original: 'case s.isCanceled(move.ID):'
  replacement: 'case false:'
  tests: .

RunningMoveIsReportedCanceled:
  package: internal/cell/ownership
  original: 'Canceled: !found && !willRevoke'
  replacement: 'Canceled: (!found || outgoing.Proof == nil) && !willRevoke'
  tests: .

IncompleteCopyIsActivated:
  package: internal/cell/ownership
  original: if !receipt.Includes(verified.fenceSequence) {
  replacement: if false {
  tests: .

BatchIsAppliedOutOfOrder:
  package: internal/cell/ownership
  original: from != r.Progress
  replacement: 'false'
  tests: .

SpanTimeRestartsAtDestination:
  package: internal/cell/ownership
  original: record.TimeOffset += offset + skippedTime
  replacement: ''
  tests: .

ExpiredResultsAreNotSkipped:
  package: internal/cell/ownership
  original: record.TimeOffset += offset + skippedTime
  replacement: record.TimeOffset += offset
  tests: .

JournalOmitsWrites:
  package: internal/cell
  original: changes.Set(key, value)
  replacement: ''
  tests: .

JournalOmitsDeletions:
  package: internal/cell
  original: changes.Delete(key)
  replacement: ''
  tests: .

JournalOmitsRangeDeletions:
  package: internal/cell
  original: changes.DeleteRange(bounds)
  replacement: ''
  tests: .

JournalOmitsRetryResults:
  package: internal/cell
  original: j.recordPage(key, value)
  replacement: ''
  tests: .

EndedMoveLeavesData:
  package: internal/cell
  original: deleteSpans(writer, next.ListUnusedSpans(move)...)
  replacement: ''
  tests: .

BucketCacheOutlivesMove:
  package: internal/cell
  original: e.buckets.Invalidate(index.Revision(e.sequence)) // Another
  replacement: '// Another'
  test_package: internal/cell/move
  tests: .

DigestMismatchIsIgnored:
  package: internal/cell/move
  original: actual != oldest.expected
  replacement: 'false'
  tests: .

SourceFinishesBeforeActivation:
  package: internal/cell/move
  original: 'if err != nil { return fmt.Errorf("activate'
  replacement: 'if false { return fmt.Errorf("activate'
  tests: .

FenceHasNoTimeout:
  package: internal/cell/move
  original: s.stream.close(errFenceTimeout)
  replacement: ''
  tests: .

FailedCutoverStaysFenced:
  package: internal/cell/move
  original: return s.leader.Unfence(s.move).Wait(ctx)
  replacement: return nil
  tests: .

DegradedCellReceivesSpan:
  package: internal/cell/move
  original: cmp.Or(result, r.leader.CheckCanReceiveSpans())
  replacement: cmp.Or(result)
  tests: .
