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
