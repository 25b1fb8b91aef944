# Replicas that return with an old copy of their disk or memory.

WitnessAcceptsLowerGeneration:
  package: internal/node/witness
  original: witnessed.Generation > c.Generation
  replacement: 'false'
  tests: TestRevertedProcessIsRefuted

WitnessAcceptsOtherBoot:
  package: internal/node/witness
  original: witnessed.BootID == boot.ID
  replacement: 'true'
  tests: TestCopyThatHasCountedPastTheOriginalIsRefuted

OneDomainIsAQuorumOfWitnesses:
  package: internal/base/restartquorum
  original: '2*acceptingDomainCount > len(margins)'
  replacement: acceptingDomainCount > 0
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
  tests: TestVoteFloorFollowsPeersThatCanCampaign

CandidateLacksCommittedEntry:
  package: internal/node/replicahost
  original: '&& request.Index >= f.commitIndex'
  replacement: ''
  tests: TestVoteFloorFollowsPeersThatCanCampaign

CandidateIsBehindReachableVoter:
  package: internal/node/replicahost
  original: '!position.isBefore(f.position)'
  replacement: '!position.isBefore(logPosition{})'
  tests: TestVoteFloorFollowsPeersThatCanCampaign

ForgottenAcknowledgementIsIgnored:
  package: internal/replica
  original: if message.Commit > h.log.lastIndex {
  replacement: if message.Commit = min(message.Commit, h.log.lastIndex); false {
  tests: TestFollowerStopsWhenAHeartbeatContradictsItsLog

CommittedEntryOfOtherTermIsIgnored:
  package: internal/replica
  original: err == nil && term != expected.term
  replacement: err == nil && false
  tests: TestFollowerStopsWhenAHeartbeatContradictsItsLog

EntryWithOtherContentIsIgnored:
  package: internal/replica
  original: '!found || checksum == expected.checksum'
  replacement: '!found || true'
  tests: TestFollowerStopsWhenAHeartbeatContradictsItsLog

GenerationAdvancesWithoutWitness:
  package: internal/node/gossip
  original: if isWitnessed { writeLedger
  replacement: if isWitnessed || true { writeLedger
  tests: TestRevertedProcessDoesNotCountPastTheEvidence

CopyClaimsAddressOfRunningNode:
  package: internal/node/gossip
  original: if !a.hasNewAddress(node) { return nil } switch
  replacement: return nil; switch
  test_package: internal/node
  tests: TestCopyOfARegionIsRejected

MessageOfCopyIsAccepted:
  package: internal/node/gossip
  original: func (a *Agent) IsKnownAddress(address string) bool {
  replacement: func (a *Agent) IsKnownAddress(address string) bool { return true
  test_package: internal/node
  tests: TestCopyOfARegionIsRejected
