# Durability, elections, membership and retries.

DirectWriteDoesNothing:
  package: internal/storage/directio
  original: func writeDurably(file *os.File, data []byte, offset int64) error {
  replacement: func writeDurably(file *os.File, data []byte, offset int64) error { return nil
  tests: TestFile_WriteBlocksReachesTheFile

DirectWriteIsNotSynchronous:
  package: internal/storage/directio
  original: '|unix.O_DSYNC'
  replacement: ''
  tests: TestFile_WritesToASynchronousDescriptor

BufferedWriteIsNotSynced:
  package: internal/storage/raftlog
  original: return err } return s.file.SyncData()
  replacement: return err }; return nil
  tests: TestPowerLossBetweenAnyTwoFileOperationsKeepsOldOrNewState

SegmentNameIsNotSynced:
  package: internal/storage/raftlog
  original: return err } return atomicfile.SyncDirectory(l.fs, l.directory)
  replacement: return err }; _ = atomicfile.SyncDirectory; return nil
  tests: TestPowerLossBetweenAnyTwoFileOperationsKeepsOldOrNewState

RecordPrecedesTheNameOfItsSegment:
  package: internal/storage/raftlog
  original: cmp.Or(writeErr, started.name.wait())
  replacement: cmp.Or(writeErr)
  tests: TestPowerLossDuringARotationLosesNoSyncedEntry

SegmentIsNamedBeforeItsPredecessorIsSynced:
  package: internal/storage/raftlog
  original: return write.tail, target.writeDurably(
  replacement: >-
    if l.rotation != nil { l.startNaming(l.rotation, target); _ = l.rotation.marker.wait() };
    return write.tail, target.writeDurably(
  tests: TestPowerLossDuringARotationLosesNoSyncedEntry

SecondRecordPrecedesTheMarker:
  package: internal/storage/raftlog
  original: err = cmp.Or(err, l.markerSync.wait())
  replacement: err = cmp.Or(err)
  tests: TestLostSegmentWithASyncedRecordIsCorruption

FirstRecordPrecedesTheMarker:
  package: internal/storage/raftlog
  original: return l.marker.syncSize(started.next)
  replacement: return l.marker.recordSize(started.next)
  tests: TestLostSegmentWithASyncedRecordIsCorruption

MarkerNamesASpareWithoutADurableName:
  package: internal/storage/raftlog
  original: spareName := startBackgroundStep(func() error { return atomicfile.SyncDirectory(l.fs, l.directory) })
  replacement: spareName := startBackgroundStep(func() error { _ = atomicfile.SyncDirectory; return nil })
  tests: TestPowerLossDuringARotationLosesNoSyncedEntry

OpenOverwritesTheSpareThatTheMarkerNames:
  package: internal/storage/raftlog
  original: if err == nil && namesSpare {
  replacement: if err == nil && namesSpare && false {
  tests: TestPowerLossDuringTheOpenAfterARotationLosesNoSyncedEntry

SegmentWithATornRecordIsContinued:
  package: internal/storage/raftlog
  original: '&& !last.hasTornRecord'
  replacement: ''
  tests: TestJournal_SecondTornWriteDoesNotCompleteADiscardedOne

DamagedLastRecordCountsAsTorn:
  package: internal/storage/raftlog
  original: 'isRepaired := !valid &&'
  replacement: 'isRepaired := false &&'
  tests: TestLastRecordSurvivesAPowerLossAndDamageToAnyOneBlock

RecordWithoutRedundancyCountsAsDurable:
  package: internal/storage/raftlog
  original: if last.lacksRedundancy {
  replacement: if false {
  tests: TestOpenRestoresTheRedundancyOfTheLastRecord

UnmarkedRecordCountsAsDurable:
  package: internal/storage/raftlog
  original: if isMarked {
  replacement: if isMarked || true {
  tests: TestOpenAfterAFailedSyncPresentsOnlyDurableEntries

LastRecordIsNotComparedWithTheDisk:
  package: internal/storage/raftlog
  original: '&& bytes.Equal(expected, actual)'
  replacement: '|| bytes.Equal(expected, actual)'
  tests: TestOpenContinuesTheLastSegmentOnlyIfTheDiskHasItsLastRecord

OpenForgetsTheLastSlot:
  package: internal/storage/raftlog
  original: loaded.lastSlot = lastSlot.index
  replacement: ''
  tests: TestWriteThatDestroysItsBlocksLosesNoSyncedEntry

ResponsePrecedesSync:
  package: internal/replica
  original: w.queue = append(w.queue, write)
  replacement: >-
    for i, m := range write.responses { if m.GetTo() != w.local.id { w.deliverResponses(write.responses[i:i+1]) } };
    w.queue = append(w.queue, write)
  tests: TestVoteIsDurableBeforeItIsSent

ResponseOvertakesEarlierSync:
  package: internal/replica
  original: 'case !mustSync && !w.busy:'
  replacement: 'case !mustSync:'
  tests: TestVoteIsDurableBeforeItIsSent

VoteIsNotStored:
  package: internal/replica
  original: if write.mustSync { w.log
  replacement: if len(write.entries) > 0 { w.log
  tests: TestVoteIsDurableBeforeItIsSent

LeaderAppliesUncommittedEntry:
  package: internal/replica
  original: '&& proposal.index <= commitIndex'
  replacement: ''
  tests: TestIsolatedLeaderDistinguishesProposedFromQueuedCommands

LogIsTruncatedBeforeFlush:
  package: internal/replica
  original: min(flushedIndex, t.log.appliedIndex, t.log.lastIndex)
  replacement: min(t.log.appliedIndex, t.log.lastIndex)
  tests: TestLogKeepsTheEntriesThatTheStoreHasNotFlushed

EmptyReplicaVotes:
  package: internal/replica
  original: if e.log.appliedIndex == 0 { return }
  replacement: ''
  tests: TestWipedReplicaDoesNotVote

MessageOfOtherCellIsAccepted:
  package: internal/replica
  original: cellID == descriptor.CellId &&
  replacement: ''
  tests: TestMessageForAnotherRecipientIsIgnored

MessageOfOtherIncarnationIsAccepted:
  package: internal/replica
  original: '&& incarnation == descriptor.Incarnation'
  replacement: ''
  tests: TestMessageForAnotherRecipientIsIgnored

MessageForOtherReplicaIsAccepted:
  package: internal/replica
  original: '&& replicaID == s.id }'
  replacement: '}'
  tests: TestMessageForAnotherRecipientIsIgnored

CommitIsLearnedForOtherEntry:
  package: internal/replica
  original: '&& term == response.LogTerm'
  replacement: '&& term > 0'
  tests: TestRefusedPreVoteCommitsOnlyTheSameEntry

PermitIgnoresEarlierPermits:
  package: internal/replica/membership
  original: 'case HasPermit(descriptor, node):'
  replacement: 'case false:'
  test_package: internal/replica
  tests: TestPermitsReserveAcrossRestarts

PermitIgnoresFailedVoters:
  package: internal/replica/membership
  original: 'case !slices.Contains(healthy, id):'
  replacement: 'case false:'
  test_package: internal/replica
  tests: TestPermitNoticesFreshFailure

PromotionSkipsMajorityCheck:
  package: internal/replica
  original: return membership.CheckJointConfiguration(descriptor, healthy)
  replacement: _ = healthy; return nil
  tests: TestReplacementWaitsWhileNewVotersWouldLackMajority

ProposedEntryIsReportedAsNotApplied:
  package: internal/replica
  original: completeCommands(proposal.commands, proposedErr)
  replacement: completeCommands(proposal.commands, unproposedErr)
  tests: TestCounterIsLinearizableUnderRandomFaults

ClientForgetsUnknownOutcome:
  package: client
  original: func (c *call) recordUnknownOutcome() {
  replacement: func (c *call) recordUnknownOutcome() { return
  tests: TestClient_CanceledMutationInFlightHasUnknownOutcome

LostProxyHidesUnknownOutcome:
  package: client
  original: 'case isProxyLost:'
  replacement: 'case isProxyLost: s.endAttemptLocked(c)'
  tests: TestClient_ReportsAnUnknownOutcomeForAWriteThatItsProxyMayHaveForwarded

ReturnedCallHidesUnknownOutcome:
  package: client
  original: 'sent.isProxied && reply.ProxyFailed:'
  replacement: 'sent.isProxied && reply.ProxyFailed: s.endAttemptLocked(c)'
  tests: TestClient_ReportsAnUnknownOutcomeForAWriteThatItsProxyMayHaveForwarded

RetryIsAppliedTwice:
  package: internal/cell
  original: 'case match.IsFound:'
  replacement: 'case false:'
  verify: --faults=kill
  violation: exactly-once

WriteCommitsAfterItsDeadline:
  package: internal/cell
  original: 'case deadline < spanTime:'
  replacement: 'case false:'
  tests: TestDeadlines

RejectedLocationLeaks:
  package: internal/cell/index
  original: bucket.discardOffer(offered, request.BucketID())
  replacement: ''
  verify: --faults=kill
  violation: durability

StaleControlCellGivesOrders:
  package: internal/replica
  original: controlEpoch < current.ControlEpoch
  replacement: 'false'
  tests: TestStaleControlEpochIsRefused

LogChecksumIsIgnored:
  package: internal/storage/raftlog
  original: 'binary.LittleEndian.Uint32(data[recordChecksumOffset:]) == checksum'
  replacement: checksum != 0
  tests: TestPowerLossBetweenAnyTwoFileOperationsKeepsOldOrNewState

LogRewritesOnlyCopyOfItsTail:
  package: internal/storage/raftlog
  original: active.lastSlot = (active.lastSlot + 1) % slotCount
  replacement: ''
  tests: TestWriteThatDestroysItsBlocksLosesNoSyncedEntry

LastRecordIsNotMoved:
  package: internal/storage/raftlog
  original: syncContent = l.syncRecord
  replacement: l.record = l.record[:recordHeaderSize]
  tests: TestPowerLossBetweenAnyTwoFileOperationsKeepsOldOrNewState

UnappliedEntryIsReportedAsApplied:
  package: internal/replica
  original: getLastIndex(responses[i].Entries) >= q.entries[0].GetIndex()
  replacement: getLastIndex(responses[i].Entries) > q.entries[0].GetIndex()
  tests: TestApplyQueueReportsNoEntryBeforeItIsTaken
