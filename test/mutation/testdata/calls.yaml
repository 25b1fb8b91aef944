ProxyReportsLostReplyAsNotApplied:
  package: internal/node/callserver
  original: 'cellindexv1.Error_OUTCOME_UNKNOWN, "forward call: %v"'
  replacement: 'cellindexv1.Error_NOT_LEADER, "forward call: %v"'
  test_package: internal/testing/simulation
  tests: TestWriteWhoseReplyTheProxyLosesHasAnUnknownOutcome

RejectionByTheNodeCoversEarlierAttempts:
  package: client
  original: c.mayCommit && reply.SpanTime == 0
  replacement: 'false'
  tests: TestClient_RejectionByTheNodeDoesNotCoverAnEarlierAttempt

AttemptIsExecutedUnderAnyClock:
  package: internal/cell
  original: d.Clock == clock && spanTime <= d.Time
  replacement: spanTime <= d.Time
  tests: TestAttemptThatFollowsAnActivationNeedsTheNewClock

QueuedScanStaysActive:
  package: internal/cell
  original: 'call.Completer.SuspendCall() isQueued :='
  replacement: 'isQueued :='
  tests: TestRelocationSearchesOutsideItsEntryDuringAMove

FencedWriteStaysActive:
  package: internal/cell
  original: 'call.Completer.SuspendCall() l.mutex.Lock()'
  replacement: 'l.mutex.Lock()'
  tests: TestFencedWriteIsSuspended

FirstAnswerDecidesTheRegion:
  package: internal/rpc/mapstore
  original: 2*len(addresses) > t.endpointCount
  replacement: len(addresses) > 0
  tests: TestRegionSearchChoosesByEvidence

ListedNodesCannotContestARegion:
  package: internal/rpc/mapstore
  original: 2*len(t.nodes[regionID]) > len(t.identities)
  replacement: 'true'
  tests: TestRegionSearchChoosesByEvidence

FewNodesReplaceTheCachedRegion:
  package: internal/rpc/mapstore
  original: 2*len(r.tally.nodes[regionID]) <= addressCount
  replacement: addressCount < 0
  tests: TestRegionSearchChoosesByEvidence

NodeAcceptsCallsForAnotherRegion:
  package: internal/rpc/mapstore
  original: current.RegionID() == expected[0]
  replacement: 'true'
  tests: TestNodeRefusesCallsForAnotherRegion

BucketDeletionKeepsCachedListings:
  package: internal/cell/index
  original: changesBucketList, findNoOffer, prefetchBucketOnly, evaluateDeleteBucket
  replacement: keepsBucketList, findNoOffer, prefetchBucketOnly, evaluateDeleteBucket
  tests: TestBucketCacheAnswersAsAScanOfTheSameView

MutationsFillASlowLink:
  package: client
  original: 'case s.isLinkFullLocked(c):'
  replacement: 'case false:'
  tests: TestClient_KeepsItsThroughputAndItsReadsOnASaturatedLink

QueuedReadOutwaitsAReturnedFollower:
  package: client
  original: 's.advanceHedgesLocked() }'
  replacement: '}'
  tests: TestClient_QueuedReadGoesToAFollowerAsSoonAsThatAnswersAProbe
