CallIsSentToAnOlderNode:
  package: internal/rpc/transport
  original: state.isChecked.Load() || c.ExemptMethods[request.Method]
  replacement: state != nil
  test_package: internal/node
  tests: TestNodeSendsNothingToAPeerBelowTheMinimumVersion

RaftStreamIsDialedToAnOlderNode:
  package: internal/rpc/transport
  original: m.config.FallbackProtocol, m.config.CheckFallback)
  replacement: m.config.FallbackProtocol, nil)
  test_package: internal/node
  tests: TestNodeSendsNothingToAPeerBelowTheMinimumVersion

CallOfAnOlderNodeIsAccepted:
  package: internal/rpc/versioncheck
  original: return c.CheckAddress(ctx, caller.Address)
  replacement: return nil
  test_package: internal/node
  tests: TestNodeAcceptsNothingFromAPeerBelowTheMinimumVersion

RaftStreamOfAnOlderNodeIsAccepted:
  package: internal/node
  original: V4RaftProtocol, n.acceptV4RaftStream)
  replacement: V4RaftProtocol, n.acceptRaftStream)
  tests: TestNodeAcceptsNothingFromAPeerBelowTheMinimumVersion

NodeStartsBesideAnOlderMember:
  package: internal/node/replicahost
  original: if !manifest.Cell.SupportsProtocol(peerpb.MinProtocol) {
  replacement: if manifest == nil {
  test_package: internal/node
  tests: TestNodeDoesNotStartBesideAnOlderMember

LeaderServesBelowTheMinimumVersion:
  package: internal/cell
  original: getVersion := func(string) uint32 { return peerpb.MinProtocol }
  replacement: getVersion := func(string) uint32 { return 0 }
  tests: TestDeadlineStaysPassedAfterARecoveryOfAStateBeforeProtocolV4

ResumeTimeIsNotMigrated:
  package: internal/cell
  original: return e.setState(transaction, restored)
  replacement: return nil
  tests: TestFirstLeaderMigratesAStateOfProtocolV3BeforeItServes

MigrationPrecedesAnIngestion:
  package: internal/cell
  original: 'proposal.mayIngest = true'
  replacement: ''
  tests: TestMigrationOfTheStatePrecedesNoIngestion
