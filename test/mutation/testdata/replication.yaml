# Durability, elections, membership and retries.

DirectWriteDoesNothing:
  package: internal/storage/directio
  original: func writeDurably(file *os.File, data []byte, offset int64) error {
  replacement: func writeDurably(file *os.File, data []byte, offset int64) error { return nil
  tests: .

DirectWriteIsNotSynchronous:
  package: internal/storage/directio
  original: '|unix.O_DSYNC'
  replacement: ''
  verify: --faults=power-loss
  violation: durability

BufferedWriteIsNotSynced:
  package: internal/storage/raftlog
  original: return err } return s.file.SyncData()
  replacement: return err }; return nil
  tests: .

SegmentNameIsNotSynced:
  package: internal/storage/raftlog
  original: return added, atomicfile.SyncDirectory(l.fs, l.directory)
  replacement: return added, nil
  tests: .

ResponsePrecedesSync:
  package: internal/replica
  original: w.queue = append(w.queue, write)
  replacement: 'for _, m := range write.responses { if m.GetTo() != r.id { r.sendRaftLocked(m) } }; w.queue = append(w.queue, write)'
  tests: .

ResponseOvertakesEarlierSync:
  package: internal/replica
  original: 'case !mustSync && !w.busy:'
  replacement: 'case !mustSync:'
  tests: .

VoteIsNotStored:
  package: internal/replica
  original: if write.mustSync { r.config
  replacement: if len(write.entries) > 0 { r.config
  tests: .

LeaderAppliesUncommittedEntry:
  package: internal/replica
  original: '&& proposal.index <= r.hardState.GetCommit()'
  replacement: ''
  tests: .

LogIsTruncatedBeforeFlush:
  package: internal/replica
  original: min(flushedIndex, r.log.appliedIndex, r.log.lastIndex)
  replacement: min(r.log.appliedIndex, r.log.lastIndex)
  tests: .

EmptyReplicaVotes:
  package: internal/replica
  original: if r.log.appliedIndex == 0 { return }
  replacement: ''
  tests: .

MessageOfOtherCellIsAccepted:
  package: internal/replica
  original: cellID == descriptor.CellId &&
  replacement: ''
  tests: .

MessageOfOtherIncarnationIsAccepted:
  package: internal/replica
  original: '&& incarnation == descriptor.Incarnation'
  replacement: ''
  tests: .

MessageForOtherReplicaIsAccepted:
  package: internal/replica
  original: '&& replicaID == r.id }'
  replacement: '}'
  tests: .

CommitIsLearnedForOtherEntry:
  package: internal/replica
  original: '&& term == response.LogTerm'
  replacement: '&& term > 0'
  tests: .

PermitIgnoresEarlierPermits:
  package: internal/replica
  original: 'case hasPermit(descriptor, node):'
  replacement: 'case false:'
  tests: .

PermitIgnoresFailedVoters:
  package: internal/replica
  original: 'case !slices.Contains(healthy, id):'
  replacement: 'case false:'
  tests: .

PromotionSkipsMajorityCheck:
  package: internal/replica
  original: return r.checkJointConfiguration(lead, descriptor)
  replacement: return nil
  tests: .

ProposedEntryIsReportedAsNotApplied:
  package: internal/replica
  original: completeCommands(proposal.commands, unknown)
  replacement: _ = unknown; completeCommands(proposal.commands, notLeader)
  tests: .

ClientForgetsUnknownOutcome:
  package: client
  original: func (c *call) recordUnknownOutcome() {
  replacement: func (c *call) recordUnknownOutcome() { return
  tests: .

RetryIsAppliedTwice:
  package: internal/cell
  original: m.identity); found || err != nil
  replacement: m.identity); found && err != nil
  verify: --faults=kill
  violation: exactly-once

WriteCommitsAfterItsDeadline:
  package: internal/cell
  original: 'case deadline < spanTime:'
  replacement: 'case false:'
  tests: .

RejectedLocationLeaks:
  package: internal/cell/index
  original: bucket.discardOffer(offered, request.BucketID())
  replacement: ''
  verify: --faults=kill
  violation: durability
