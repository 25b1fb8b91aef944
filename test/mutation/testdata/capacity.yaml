WritesWaitBehindAdmission:
  package: internal/node/admission
  original: return g.unevaluatedWeight < maxUnevaluatedWeight
  replacement: return true
  test_package: internal/node/callserver
  tests: TestOverloadedLeaderRefusesWritesBeforeTheyTimeOut

StallRefusesQueuedWrites:
  package: internal/node/admission
  original: min(g.commitDelays[0], g.commitDelays[1])
  replacement: max(g.commitDelays[0], g.commitDelays[1])
  tests: TestQueue_RefusesAWriteThatCannotCommitInTimeButNoneAfterAStall

ClientsExceedTheConnectionLimit:
  package: internal/rpc/transport
  original: else if s.callProtocols[handshake.protocol] {
  replacement: else if false {
  tests: TestServer_AcceptsPeersAndOperatorsWhileActiveClientsFillTheLimit

ClientsKeepReservedDescriptors:
  package: internal/rpc/transport
  original: if freeCount, _ := l.countFreeSlotsLocked(); freeCount < 0 {
  replacement: if freeCount := 0; freeCount < 0 {
  tests: TestServer_ClosesActiveClientsWhenMoreDescriptorsAreReserved

UrgentCompactionWaitsForTheBudget:
  package: internal/base/scheduling
  original: if urgency >= 1 {
  replacement: if urgency >= 100 {
  tests: TestBudget_DividesTheTimeThatCallsLeave

RepairHasNoGuarantee:
  package: internal/node/replicahost
  original: if header.GetIsFullyReplicated() {
  replacement: if header != nil {
  tests: TestOnlyTheCopyOfAMissingVoterIsARepair

ColdNodeGetsEveryLeader:
  package: internal/control
  original: if destinationDelay > max(sourceDelay, status.OrdinaryExcessDelay) {
  replacement: if false && destinationDelay > max(sourceDelay, status.OrdinaryExcessDelay) {
  tests: TestReturningNodeGetsLeadersOnlyWhileItsCallsAreFast

WitnessesIgnoreNewPeers:
  package: internal/node/gossip
  original: ' || !slices.Equal(cached.peers, peers)'
  replacement: ''
  tests: TestRoundAllocatesTheSameInARegionOfAnySize

LeadersReturnEarlyToAnEquallySlowNode:
  package: internal/control/status
  original: max(OrdinaryExcessDelay, slowerNodeFactor*r.GetExcessDelay(other))
  replacement: OrdinaryExcessDelay
  test_package: internal/control
  tests: TestLeadersNeitherReturnEarlyNorOscillateWhileAllNodesAreSlow

LeadersNeverReturnEarly:
  package: internal/control
  original: b.listCandidates(cell, reserved, minReturnUptime)
  replacement: b.listCandidates(cell, reserved, minLeaderUptime)
  tests: TestRestartedNodeTakesLeadersEarlyFromSlowerNodes

CrashingNodeGetsLeadersEarly:
  package: internal/control
  original: r.crashedNodes.recordAction(node)
  replacement: ""
  tests: TestNodeThatCrashesAfterAnEarlyTransferGetsNoSecondOne

EveryRefusalExcludesTheNode:
  package: internal/control
  original: refused = append(refused, transfer)
  replacement: b.refusedNodes.recordAction(transfer.To)
  tests: TestRefusalInOneEvacuationDoesNotExcludeTheNodeFromTheNext

RefusalOutlastsARestart:
  package: internal/control
  original: delete(b.lastActions, key)
  replacement: ""
  tests: TestRestartEndsTheBackoffOfARefusedNode
