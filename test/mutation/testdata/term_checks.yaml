# Reads that the client confirms by term checks.

ClientSkipsTermCheck:
  package: client
  original: 'if missingCount <= 0 {'
  replacement: 'if true {'
  verify: --faults=depose
  violation: linearizability

LeaderHidesThatItSkippedConfirmation:
  package: internal/cell
  original: 'call.result.UncheckedTerm = term'
  replacement: ''
  test_package: internal/testing/simulation
  tests: TestDeposedLeaderAndItsMinorityConfirmNoStaleRead

LeaderSkipsConfirmationForAnyClient:
  package: internal/cell
  original: 'case call.ChecksTerm && call.Request.IsObjectRead()'
  replacement: 'case call.Request.IsObjectRead()'
  tests: TestLeaderLeavesOnlyRequestedObjectReadsUnconfirmed

LeaderSkipsConfirmationOfAnyRead:
  package: internal/cell
  original: 'call.ChecksTerm && call.Request.IsObjectRead()'
  replacement: 'call.ChecksTerm'
  tests: TestLeaderLeavesOnlyRequestedObjectReadsUnconfirmed

TermCheckIgnoresTerm:
  package: client
  original: '|| answer.Term != leader.Term'
  replacement: ''
  test_package: internal/testing/simulation
  tests: TestDeposedLeaderAndItsMinorityConfirmNoStaleRead

TermCheckIgnoresIncarnation:
  package: client
  original: 'answer.Incarnation != leader.Incarnation ||'
  replacement: ''
  tests: TestTermCheck_DeposedLeaderServesNoStaleRead

TermCheckIgnoresDescriptor:
  package: client
  original: '|| answer.DescriptorVersion != leader.DescriptorVersion'
  replacement: ''
  tests: TestTermCheck_DeposedLeaderServesNoStaleRead

TermCheckCountsTheLeaderTwice:
  package: client
  original: 'maxMembers), leader.ReplicaId)'
  replacement: 'maxMembers), 0)'
  tests: TestTermCheck_DeposedLeaderServesNoStaleRead

TermCheckCountsAVoterTwice:
  package: client
  original: '!slices.Contains(replicaIDs, answer.ReplicaId)'
  replacement: 'answer.ReplicaId != leader.ReplicaId'
  tests: TestTermCheck_FiveVotersNeedTwoDistinctAnswers

OneTermCheckConfirmsFiveVoters:
  package: client
  original: 'int(held.reply.Voter.VoterCount)/2'
  replacement: '1'
  tests: TestTermCheck_FiveVotersNeedTwoDistinctAnswers

EarlierTermCheckConfirmsRead:
  package: client
  original: 's.submissions.takeAll(), s.checks.lastRound+1'
  replacement: 's.submissions.takeAll(), max(s.checks.lastRound, 1)'
  tests: TestTermCheck_CheckThatPrecedesAReadDoesNotConfirmIt

ReplicaWithoutLeaderAnswersTermCheck:
  package: internal/replica
  original: 's.Leader != nil && slices.Contains'
  replacement: 'slices.Contains'
  tests: TestStoppedOrRestartedReplicaConfirmsNoReadBeforeALeadersMessage

LearnerAnswersTermCheck:
  package: internal/replica
  original: 'slices.Contains(s.Voters, s.ReplicaID)'
  replacement: 'slices.Max(append(s.Voters, 0)) > 0'
  tests: TestOnlyVotersOutsideAJointConfigurationConfirmReads

NodeAnswersTermCheckForAnyReplica:
  package: internal/node/callserver
  original: 'term := hosted.TermState(); term.CanConfirmReads()'
  replacement: 'term := hosted.TermState(); true'
  tests: TestTermCheck_DescribesOnlyAVoterWithALeader
