UnaryCallsAreNeverRefused:
  package: internal/rpc/indexservice
  original: return isFull
  replacement: return false
  test_package: internal/router
  tests: TestThreefoldOverloadIsRefusedAndLeavesNoBacklog

UnaryCallIsRefusedOnlyAfterItsRequest:
  package: internal/rpc/indexservice
  original: return errOverloadStatus
  replacement: return nil
  test_package: internal/router
  tests: TestBurstWaitsButALastingBacklogIsRefusedByItsHeaders

UnaryCallsStartWithoutRounds:
  package: internal/rpc/indexservice
  original: 'case q.startedCount < q.RoundSize:'
  replacement: 'case true:'
  test_package: internal/router
  tests: TestBacklogOfCallsYieldsToOtherGoroutines

BusyReplicaStaysHotAfterOneStall:
  package: internal/node/callserver
  original: '!isHot || !isHeld'
  replacement: '!isHot || false && isHeld'
  tests: TestLoadMeter_BusyReplicaThatKeepsUpIsHotOnlyAfterEachStall

SaturatedLeaderGetsTermChecks:
  package: client
  original: 's.isSaturatedLocked(route.member) ||'
  replacement: ''
  tests: TestTermCheck_SparseClientSendsNoneWhileTheLeaderOrTheCheckerIsSaturated
