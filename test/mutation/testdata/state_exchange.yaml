EachCallExchangesByItself:
  package: internal/cell
  original: last := s.lastRounds[key]
  replacement: var last *sharedRound
  tests: TestConcurrentCallsOnASplitBucketShareTheirExchanges

ExchangeOutlastsNoSlowCommit:
  package: internal/cell/move
  original: startSearch(cells, leaderCallTimeout)
  replacement: startSearch(cells, callAttemptTimeout)
  test_package: internal/testing/simulation
  tests: TestSettingsOfASplitBucketChangeWhileACommitTakesOverASecond

ExchangeWaitsForTheFormerCell:
  package: internal/cell/move
  original: startSearch(cells[1:], callAttemptTimeout)
  replacement: ''
  test_package: internal/testing/simulation
  tests: TestSettingsOfASplitBucketNeedNoFormerCell
