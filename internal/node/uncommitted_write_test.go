package node

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/recovery"
	"github.com/vokara/cellindex/internal/replica"
)

// discardWrite leaves a PUT only in the log of leader, which is powered off, and lets its deadline pass.
func discardWrite(t *testing.T, r *testRegion) (
	leader *testMachine, followers []*testMachine, resolveLocation func() cellindexv1.ResolveLocationResponse_State,
) {
	r.waitUntil("the cell has protocol version 4", func() bool {
		return r.findLeader(testCell).Descriptor().SupportsProtocol(peerpb.ProtocolV4)
	})
	time.Sleep(time.Second)
	bucket := r.findBucket(testCell)
	described, err := r.client.GetBucket(t.Context(),
		&cellindexv1.GetBucketRequest{Account: testAccount, Bucket: bucket})
	require.NoError(t, err)
	put := &cellindexv1.PutObjectRequest{
		Account: testAccount, Bucket: bucket, Key: "key", Size: 1, Etag: "etag", Location: []byte("uncommitted"),
		CommitDeadline: described.SpanTime + int64(5*time.Second),
	}
	resolveLocation = func() cellindexv1.ResolveLocationResponse_State {
		response, err := r.client.ResolveLocation(t.Context(), &cellindexv1.ResolveLocationRequest{
			Account: testAccount, Bucket: bucket, BucketId: described.Bucket.BucketId,
			Key: put.Key, Location: put.Location, WriteDeadline: put.CommitDeadline,
		})
		require.NoError(t, err)
		return response.State
	}
	leader = r.findMachine(r.getStatus().Cells[0].Leader)
	followers = slices.DeleteFunc([]*testMachine{r.a, r.b, r.c}, func(m *testMachine) bool { return m == leader })
	followers[0].powerOff()
	followers[1].powerOff()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = r.client.PutObject(ctx, put)
	require.Error(t, err)
	leader.powerOff()
	followers[0].start()
	followers[1].start()
	time.Sleep(30 * time.Second)
	r.requireKeys(testCell)
	return leader, followers, resolveLocation
}

// deleteTermStarts leaves no record of an election outside the cell, as if its leader had been cut off from w.
func (r *testRegion) deleteTermStarts() {
	r.w.powerOff()
	require.NoError(r.t, r.w.disk.Remove("/data/term-starts"))
	r.w.start()
}

// destroyOthers destroys the other machines of the cell, and returns the request that recovers it from survivor.
func destroyOthers(survivor *testMachine, others []*testMachine) *cellindexv1.RecoverCellRequest {
	var names []string
	for _, other := range others {
		other.powerOff()
		other.wipeDisk()
		names = append(names, other.name)
	}
	for _, machine := range append(others, survivor) {
		machine.start()
	}
	time.Sleep(5 * time.Second)
	return newRecoveryRequest(testCell, names...)
}

func recoverFromSurvivor(r *testRegion, survivor *testMachine, others []*testMachine) error {
	_, err := r.requestRecovery(destroyOthers(survivor, others))
	return err
}

// requireUncommittedKey checks that request needs an action, and that its plan lists only key.
func (r *testRegion) requireUncommittedKey(request *cellindexv1.RecoverCellRequest, key string) {
	request = request.CloneVT()
	request.UncommittedAction = cellindexv1.UncommittedWrites_ACTION_UNSPECIFIED
	_, err := r.requestRecovery(request)
	require.ErrorContains(r.t, err, "--discard-uncommitted")
	request.DryRun = true
	plan, err := r.requestRecovery(request)
	require.NoError(r.t, err)
	expected := &cellindexv1.UncommittedWrites{KeyCount: 1, Keys: []*cellindexv1.UncommittedWrites_Key{
		{Account: testAccount, Bucket: r.findBucket(testCell), Key: key},
	}}
	require.True(r.t, expected.EqualVT(plan.UncommittedWrites), plan.UncommittedWrites)
}

func TestRecoveryFromAFormerLeaderOmitsTheWriteThatItsSuccessorDiscarded(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		leader, followers, _ := discardWrite(t, r)
		r.w.powerOff()
		r.w.start()
		request := destroyOthers(leader, followers)
		request.UncommittedAction = cellindexv1.UncommittedWrites_ACTION_UNSPECIFIED
		_, err := r.requestRecovery(request)
		require.NoError(t, err)
		require.NoError(t, r.putObject(testCell, "new"))
		r.requireKeys(testCell, "new")
	})
}

func TestRecoveryFromAFormerLeaderKeepsItsLastAcknowledgedWrite(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		time.Sleep(time.Second)
		leader := r.findMachine(r.getStatus().Cells[0].Leader)
		followers := slices.DeleteFunc([]*testMachine{r.a, r.b, r.c}, func(m *testMachine) bool { return m == leader })
		require.NoError(t, r.putObject(testCell, "acknowledged"))
		leader.powerOff()
		require.NoError(t, r.putObject(testCell, "lost"))
		time.Sleep(time.Second)
		require.Contains(t, r.w.listDirectory("/data"), "term-starts")
		request := destroyOthers(leader, followers)
		r.requireUncommittedKey(request, "acknowledged")
		_, err := r.requestRecovery(request)
		require.NoError(t, err)
		r.requireKeys(testCell, "acknowledged")
	})
}

func TestRecoveryOfAnArchiveOmitsTheWriteThatASuccessorDiscarded(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		leader, followers, _ := discardWrite(t, r)
		archiveFormerLeader(r, leader, followers)
		r.recoverNewestArchive(testCell)
		r.requireKeys(testCell)
	})
}

// The survivor's log does not show whether its successor has kept or discarded the last entry.
func TestOperatorDecidesOnAWriteThatASuccessorCanHaveDiscarded(t *testing.T) {
	for action, expectedKeys := range map[cellindexv1.UncommittedWrites_Action][]string{
		cellindexv1.UncommittedWrites_KEEP: {"key"}, cellindexv1.UncommittedWrites_DISCARD: nil,
	} {
		t.Run(action.String(), func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				leader, followers, resolveLocation := discardWrite(t, r)
				require.Equal(t, cellindexv1.ResolveLocationResponse_PENDING, resolveLocation())
				r.deleteTermStarts()
				request := destroyOthers(leader, followers)
				r.requireUncommittedKey(request, "key")
				request.UncommittedAction = action
				_, err := r.requestRecovery(request)
				require.NoError(t, err)
				r.requireKeys(testCell, expectedKeys...)
			})
		})
	}
}

func TestRecoveryOfAnArchiveDiscardsItsUncommittedWrite(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		leader, followers, _ := discardWrite(t, r)
		r.deleteTermStarts()
		plan, err := r.requestRecovery(archiveFormerLeader(r, leader, followers))
		require.NoError(t, err)
		request := newRecoveryRequest(testCell, plan.DiscardedNodes...)
		request.Archive = recovery.NewestArchive
		r.requireUncommittedKey(request, "key")
		request.UncommittedAction = cellindexv1.UncommittedWrites_DISCARD
		_, err = r.requestRecovery(request)
		require.NoError(t, err)
		r.requireKeys(testCell)
	})
}

func (r *testRegion) mapCellTo(machines ...*testMachine) {
	mapped := routing.Cell{ID: testCell}
	for _, machine := range machines {
		mapped.Nodes = append(mapped.Nodes, machine.name)
	}
	next, err := r.w.node.maps.Current().Apply(routing.Change{SetCells: []routing.Cell{mapped}})
	require.NoError(r.t, err)
	require.NoError(r.t, r.w.node.maps.Set(next))
}

// replaceFormerLeader moves its replica to w. No routing map shows that, because the control cell does not run.
func (r *testRegion) replaceFormerLeader(former *testMachine) {
	current := r.findLeader(testCell)
	old := peerpb.FindMemberOn(current.Descriptor().Members, former.name)
	target := &peerpb.Member{Node: r.w.name, Rack: r.w.describe().Rack, Address: r.w.address}
	_, err := current.ReplaceMember(r.t.Context(), replica.NoControlEpoch, old.ReplicaId, target)
	require.NoError(r.t, err)
	r.waitUntil("the former leader is removed", func() bool {
		return r.findLeader(testCell).Descriptor().FindMember(old.ReplicaId) == nil
	})
}

func TestRecoveryListsAFailedWriteAfterEveryRecordOfAReplacementIsLost(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		leader, followers, _ := discardWrite(t, r)
		r.replaceFormerLeader(leader)
		r.mapCellTo(followers[0], followers[1], r.w)
		time.Sleep(5 * time.Second)
		r.restartOnly()
		r.w.wipeDisk()
		r.w.start()
		r.pushMap(r.w)
		r.requireUncommittedKey(destroyOthers(leader, followers), "key")
	})
}

// The discarded leader can return, and its archive be recovered.
func TestLocationOfAWriteFromBeforeARecoveryStaysPending(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		leader, followers, resolveLocation := discardWrite(t, r)
		followers[0].powerOff()
		require.NoError(t, recoverFromSurvivor(r, followers[0], []*testMachine{leader, followers[1]}))
		time.Sleep(30 * time.Second)
		require.Equal(t, cellindexv1.ResolveLocationResponse_PENDING, resolveLocation())
	})
}

// archiveFormerLeader returns the dry run of a recovery from that archive.
func archiveFormerLeader(r *testRegion, leader *testMachine, followers []*testMachine) *cellindexv1.RecoverCellRequest {
	r.mapCellTo(followers[0], followers[1], r.w)
	followers[1].powerOff()
	followers[1].wipeDisk()
	followers[1].start()
	time.Sleep(5 * time.Second)
	_, err := r.recoverCell(leader.name, followers[1].name, "w")
	require.NoError(r.t, err)
	leader.start()
	leader.waitForArchive()
	time.Sleep(5 * time.Second) // The learner becomes a voter, which a plan then lists.
	return &cellindexv1.RecoverCellRequest{Cell: testCell.String(), Archive: recovery.NewestArchive, DryRun: true}
}
