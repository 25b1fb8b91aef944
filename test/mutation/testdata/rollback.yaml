# Replicas that return with an old copy of their disk or memory.

WitnessAcceptsLowerGeneration:
  package: internal/node/witness
  original: witnessed.Generation > c.Generation
  replacement: 'false'
  tests: .

WitnessAcceptsOtherBoot:
  package: internal/node/witness
  original: witnessed.BootID == boot.ID
  replacement: 'true'
  tests: .

OneRackIsAQuorumOfWitnesses:
  package: internal/node/gossip
  original: '2*acceptingRackCount > len(marginByRack)'
  replacement: acceptingRackCount > 0
  tests: TestWitnessQuorum

RestartedReplicaKeepsOldTerm:
  package: internal/node/replicahost
  original: i.replica.AdoptTerm(floor.term)
  replacement: ''
  test_package: internal/node
  tests: TestRecentCopyDoesNotConfirmADeposedLeader

RestartedReplicaVotesTwice:
  package: internal/node/replicahost
  original: request.Term > f.term
  replacement: 'true'
  tests: .

CandidateLacksCommittedEntry:
  package: internal/node/replicahost
  original: '&& request.Index >= f.commitIndex'
  replacement: ''
  tests: .

CandidateIsBehindReachableVoter:
  package: internal/node/replicahost
  original: '!position.isBefore(f.position)'
  replacement: '!position.isBefore(logPosition{})'
  tests: .

ForgottenAcknowledgementIsIgnored:
  package: internal/replica
  original: if message.Commit > r.log.lastIndex {
  replacement: if message.Commit = min(message.Commit, r.log.lastIndex); false {
  tests: .

CommittedEntryOfOtherTermIsIgnored:
  package: internal/replica
  original: err == nil && term != expected.term
  replacement: err == nil && false
  test_package: internal/node
  tests: TestReplicaWithAConflictingCommittedEntryIsArchivedAtOnce

EntryWithOtherContentIsIgnored:
  package: internal/replica
  original: '!found || checksum == expected.checksum'
  replacement: '!found || true'
  tests: .
