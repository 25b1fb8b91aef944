package replicahost

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// newTestDescriptor has voters 1 to 3 and learner 5. Replica 4 has been removed.
func newTestDescriptor() *peerpb.CellDescriptor {
	return &peerpb.CellDescriptor{Incarnation: 2, Version: 9, NextReplicaId: 6, Members: []*peerpb.Member{
		{ReplicaId: 1}, {ReplicaId: 2}, {ReplicaId: 3}, {ReplicaId: 5, Role: peerpb.Member_LEARNER},
	}}
}

func newReport(replicaID uint64, state peerpb.ReplicaReport_State, failureCount uint32) *peerpb.ReplicaReport {
	return &peerpb.ReplicaReport{Incarnation: 2, ReplicaId: replicaID, State: state, FailureCount: failureCount}
}

func newRunningPeer(replicaID uint64, last logPosition) probeResult {
	report := newReport(replicaID, peerpb.ReplicaReport_RUNNING, 0)
	report.Status = &peerpb.ReplicaStatus{
		Cell:      newTestDescriptor(),
		ReplicaId: replicaID,
		LastTerm:  last.term,
		LastIndex: last.index,
	}
	return probeResult{report: report}
}

func TestChooseRepair(t *testing.T) {
	for name, test := range map[string]struct {
		replicaID, matchIndex uint64
		report                *peerpb.ReplicaReport
		expected              repairAction
	}{
		"voter is starting": {2, 7, newReport(2, peerpb.ReplicaReport_STARTING, 0), noRepair},
		"voter failed once": {2, 7, newReport(2, peerpb.ReplicaReport_QUARANTINED, 1), noRepair},
		"voter keeps failing": {
			2,
			7,
			newReport(2, peerpb.ReplicaReport_QUARANTINED, rebuildFailureCount),
			rebuildReplica,
		},
		"voter is suspect": {2, 7, newReport(2, peerpb.ReplicaReport_SUSPECT, 0), rebuildReplica},
		"voter has no readable manifest": {
			2,
			0,
			&peerpb.ReplicaReport{State: peerpb.ReplicaReport_SUSPECT},
			rebuildReplica,
		},
		"voter is missing":              {2, 0, nil, rebuildReplica},
		"node has a later replica":      {2, 7, newReport(6, peerpb.ReplicaReport_RUNNING, 0), noRepair},
		"new learner is missing":        {5, 0, nil, createLearner},
		"new learner has a predecessor": {5, 0, newReport(4, peerpb.ReplicaReport_SUSPECT, 0), createLearner},
		"learner lost its entries":      {5, 7, nil, rebuildReplica},
		"learner is suspect":            {5, 0, newReport(5, peerpb.ReplicaReport_SUSPECT, 0), rebuildReplica},
	} {
		progress := &peerpb.MemberProgress{ReplicaId: test.replicaID, MatchIndex: test.matchIndex}
		require.Equal(t, test.expected, chooseRepair(newTestDescriptor(), progress, test.report), name)
	}
}

func TestChooseRepairWaitsForTheBootstrapOfANewCell(t *testing.T) {
	descriptor, progress := newTestDescriptor(), &peerpb.MemberProgress{ReplicaId: 3}
	descriptor.Version = 1
	require.Equal(t, noRepair, chooseRepair(descriptor, progress, nil))
	progress.SilentNanoseconds = bootstrapGracePeriod.Nanoseconds()
	require.Equal(t, rebuildReplica, chooseRepair(descriptor, progress, nil))
}

func TestDecideDisposition(t *testing.T) {
	for name, test := range map[string]struct {
		incarnation, replicaID uint64
		expected               disposition
	}{
		"member":                       {2, 3, keepDirectory},
		"removed":                      {2, 4, deleteDirectory},
		"added after the peer's state": {2, 6, keepDirectory},
		"earlier incarnation":          {1, 3, archiveDirectory},
		"later incarnation":            {3, 4, keepDirectory},
	} {
		r := &hostedReplica{
			manifest: &peerpb.ReplicaManifest{
				ReplicaId: test.replicaID,
				Cell:      &peerpb.CellDescriptor{Incarnation: test.incarnation},
			},
		}
		require.Equal(t, test.expected, r.decideDisposition([]probeResult{{}, newRunningPeer(1, logPosition{})}), name)
	}
}

func TestVoteFloorFollowsPeersThatCanCampaign(t *testing.T) {
	voter := newRunningPeer(2, logPosition{4, 20}).report.Status
	stalledVoter := newRunningPeer(3, logPosition{4, 99}).report.Status
	stalledVoter.Stalled, stalledVoter.CommitIndex = true, 15
	learner := newRunningPeer(5, logPosition{4, 99}).report.Status
	floor := voteFloor{term: 6}.withPeers([]*peerpb.ReplicaStatus{voter, stalledVoter, learner})
	require.False(t, floor.allowsCandidate(newVoteRequest(7, logPosition{4, 19})))
	require.True(t, floor.allowsCandidate(newVoteRequest(7, logPosition{4, 20})))
	require.True(t, floor.allowsCandidate(newVoteRequest(7, logPosition{5, 15})))
	require.False(t, floor.allowsCandidate(newVoteRequest(6, logPosition{5, 20})), "the replica may have voted")

	floor = floor.withPeers(nil)
	require.True(t, floor.allowsCandidate(newVoteRequest(7, logPosition{4, 15})))
	require.False(t, floor.allowsCandidate(newVoteRequest(7, logPosition{4, 14})), "a commit index outlasts its peer")
}

func newVoteRequest(term uint64, last logPosition) *peerpb.RaftMessage {
	return &peerpb.RaftMessage{Type: peerpb.RaftMessage_VOTE, Term: term, LogTerm: last.term, Index: last.index}
}

func TestVoteFloorIsLiftedOnceTheReplicaIsCurrent(t *testing.T) {
	for last, expected := range map[logPosition]bool{{4, 15}: false, {5, 14}: false, {5, 15}: true} {
		var gate restartGate
		gate.floor.Store(&voteFloor{commitIndex: 15})
		gate.clearFloorIfCurrent(func() *peerpb.ReplicaStatus {
			return &peerpb.ReplicaStatus{Term: 5, LeaderReplicaId: 2, LastTerm: last.term, LastIndex: last.index}
		})
		require.Equal(t, expected, gate.allowsMessage(newVoteRequest(6, logPosition{})), last)
	}
}

func TestFindDivergentMembers(t *testing.T) {
	for name, test := range map[string]struct {
		digests      [4]string
		expectedIDs  []uint64
		isUnresolved bool
	}{
		"all agree":                {[4]string{"a", "a", "a", "a"}, nil, false},
		"one answer":               {[4]string{"a", "", "", ""}, nil, false},
		"voter and learner differ": {[4]string{"b", "a", "a", "c"}, []uint64{1, 5}, false},
		"learner breaks no tie":    {[4]string{"a", "b", "", "a"}, nil, true},
		"all differ":               {[4]string{"a", "b", "c", ""}, nil, true},
	} {
		descriptor, report := newTestDescriptor(), &peerpb.DigestReport{}
		for i, member := range descriptor.Members {
			report.Digests = append(report.Digests, &peerpb.ReplicaDigest{
				ReplicaId: member.ReplicaId,
				Digest:    []byte(test.digests[i]),
			})
		}
		divergent, isUnresolved := findDivergentMembers(descriptor, report)
		var actualIDs []uint64
		for _, member := range divergent {
			actualIDs = append(actualIDs, member.ReplicaId)
		}
		require.Equal(t, test.expectedIDs, actualIDs, name)
		require.Equal(t, test.isUnresolved, isUnresolved, name)
	}
}

func TestCopyOfOneOfFiveVotersNeedsThreeIntactPeersOrAllAnswers(t *testing.T) {
	descriptor := &peerpb.CellDescriptor{}
	for i, node := range []string{"a", "b", "c", "d", "e"} {
		descriptor.Members = append(descriptor.Members, &peerpb.Member{ReplicaId: uint64(i + 1), Node: node})
	}
	for name, test := range map[string]struct {
		intact   []uint64
		settled  []string
		expected bool
	}{
		"one is silent":                    {[]uint64{2, 3, 4}, []string{"b", "c", "d"}, true},
		"two are silent":                   {[]uint64{2, 3}, []string{"b", "c"}, false},
		"one is silent, another is a copy": {[]uint64{2, 3}, []string{"b", "c", "d"}, false},
		"all are copies":                   {nil, []string{"b", "c", "d", "e"}, true},
	} {
		probed := peerProbeResult{intactReplicas: test.intact, settledNodes: test.settled}
		require.Equal(t, test.expected, probed.coversForgottenState(descriptor, 1), name)
	}
}
