CallIsSentToAnOlderNode:
  package: internal/rpc/transport
  original: state.isChecked.Load() || c.ExemptMethods[request.Method]
  replacement: state != nil
  test_package: internal/node
  tests: TestNodeSendsNothingToAPeerBelowTheMinimumVersion

CallOfAnOlderNodeIsAccepted:
  package: internal/rpc/versioncheck
  original: strings.HasPrefix(userAgent, transport.UserAgent)
  replacement: strings.HasPrefix(userAgent, transport.UserAgent[:0])
  test_package: internal/node
  tests: TestNodeAcceptsNothingFromAPeerBelowTheMinimumVersion

NodeStartsBesideAnOlderMember:
  package: internal/node/replicahost
  original: if !manifest.Cell.SupportsProtocol(peerpb.MinProtocol) {
  replacement: if manifest == nil {
  test_package: internal/node
  tests: TestNodeDoesNotStartBesideAnOlderMember

LeaderServesBelowTheMinimumVersion:
  package: internal/cell
  original: getVersion := func(string) uint32 { return peerpb.MinCellProtocol }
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
