EachCallExchangesByItself:
  package: internal/cell
  original: rounds.joinRound(ctx, call.Key,
  replacement: newSharedRounds(rounds.term, rounds.cell, rounds.run).joinRound(ctx, call.Key,
  tests: TestConcurrentCallsOnASplitBucketShareTheirExchanges

ExchangeOutlastsNoSlowCommit:
  package: internal/cell/move
  original: s.searchOwner(ctx, position, state, 0, maxExchangeDuration)
  replacement: s.searchOwner(ctx, position, state, 0, callAttemptTimeout)
  test_package: internal/testing/simulation
  tests: TestSettingsOfASplitBucketChangeWhileACommitTakesOverASecond

ExchangeAsksOnlyTheFormerCell:
  package: internal/cell/move
  original: if route.MoveDestination != routing.ControlCell { candidates
  replacement: if false { candidates
  test_package: internal/testing/simulation
  tests: TestSettingsOfASplitBucketNeedNoFormerCell

ClosingTrustsAnOutdatedScan:
  package: internal/cell/index
  original: (checked.rejection != nil || checked.lastSequence == b.lastSequence)
  replacement: 'true'
  tests: TestClosingCountsAnUploadThatFollowsItsScan

FollowerForwardsNoExchange:
  package: internal/cell/move
  original: if s.config.FindLeader != nil && !request.IsForwarded {
  replacement: if false {
  test_package: internal/testing/simulation
  tests: TestSettingsOfASplitBucketNeedNoLinkBetweenTwoLeaders
