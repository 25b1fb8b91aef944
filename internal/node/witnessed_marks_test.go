package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

// markDelay covers the report of a mark and its sync on a witness.
const markDelay = 35 * time.Millisecond

// writeAfterSnapshot acknowledges a write that c lacks, and stops a and b after delay. It then
// reverts the disk of reverted to just before that write, with the same generation.
func (r *testRegion) writeAfterSnapshot(reverted *testMachine, delay time.Duration) {
	snapshot := reverted.disk.copySyncedData()
	require.NoError(r.t, r.putObject(testCell, "key"))
	time.Sleep(delay)
	r.a.powerOff()
	r.b.powerOff()
	reverted.disk = snapshot
}

// requireRefutedByMark checks that the cell waits for the other replica with the write, and keeps it.
func (r *testRegion) requireRefutedByMark(reverted *testMachine) {
	reverted.waitForState(testCell, peerpb.ReplicaReport_SUSPECT)
	require.Regexp(r.t, `ends at index \d+, but \w+ has witnessed`, reverted.findReplica(testCell).String())
	r.requireNoLeaderFor(20 * time.Second)
	r.restartOnly("a", "b", "c", "w")
	r.waitForRebuild(reverted, testCell)
	r.requireKeys(testCell, "key")
}

// exchangeMarks gives marks to w, the only mark witness, and returns all that it has.
func (r *testRegion) exchangeMarks(marks ...*peerpb.LogMark) []*peerpb.LogMark {
	target := &peerpb.HostTarget{RegionId: r.id, Node: r.w.name, CellId: uint32(testCell)}
	request := &peerpb.ExchangeMarksRequest{Target: target, Marks: marks}
	response, err := r.w.node.hostService.ExchangeMarks(r.t.Context(), request)
	require.NoError(r.t, err)
	return response.Marks
}

// getWitnessedMark returns w's mark of the replica on m.
func (m *testMachine) getWitnessedMark() *peerpb.LogMark {
	marks, replicaID := m.region.exchangeMarks(), m.findReplica(testCell).ReplicaId
	index := slices.IndexFunc(marks, func(mark *peerpb.LogMark) bool { return mark.ReplicaId == replicaID })
	require.GreaterOrEqual(m.region.t, index, 0, "w has no mark of replica %d", replicaID)
	return marks[index]
}

func TestWitnessedMarkRevealsARollbackAfterAPowerLoss(t *testing.T) {
	for _, name := range []string{"a", "b"} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				reconnect := r.c.isolate()
				r.writeAfterSnapshot(r.findMachine(name), markDelay)
				reconnect()
				r.restartOnly(name, "c", "w")
				r.requireRefutedByMark(r.findMachine(name))
			})
		})
	}
}

func TestDrainedNodesDoNotReplaceAMarkWitness(t *testing.T) {
	drained := []string{"d", "e", "f", "g", "h", "i", "j", "k"}
	runWithSpares(t, drained, func(t *testing.T, r *testRegion) {
		require.NotContains(t, r.routingMap.NewWitnessSelector(nil).SelectWitnesses(testCell), r.w.describe(),
			"the test needs three drained nodes that rank before w")
		r.publishControlCell(&peerpb.ControlState{ExcludedNodes: drained}, "w")
		for _, machine := range r.spares {
			machine.powerOff()
		}
		reconnect := r.c.isolate()
		r.writeAfterSnapshot(r.b, markDelay)
		reconnect()
		r.restartOnly("b", "c", "w")
		r.requireRefutedByMark(r.b)
	})
}

func TestUncommittedEntriesDoNotHideARollback(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		require.NoError(t, r.putObject(testCell, "key"))
		former := r.findMachine(r.getStatus().Cells[0].Leader)
		others := slices.DeleteFunc([]*testMachine{r.a, r.b, r.c}, func(m *testMachine) bool { return m == former })
		setPartitioned := func(isPartitioned bool, machines ...*testMachine) {
			for _, other := range machines {
				r.setBlocked(former.name, other.name, isPartitioned)
				r.setBlocked(other.name, former.name, isPartitioned)
			}
		}
		setPartitioned(true, others[0], others[1], r.w)
		// A leader pipelines several entries only if they are large.
		deletion := &cellindexv1.DeleteObjectsRequest{Account: testAccount, Bucket: r.findBucket(testCell)}
		deletion.Objects = slices.Repeat([]*cellindexv1.ObjectIdentifier{{Key: "absent"}}, 500)
		for range 8 {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
			_, err := r.client.DeleteObjects(ctx, deletion)
			cancel()
			require.Error(t, err)
		}
		time.Sleep(2 * time.Second)
		snapshot, tailIndex := former.disk.copySyncedData(), former.findReplica(testCell).Status.LastIndex

		others[1].powerOff()
		setPartitioned(false, others[0])
		require.NoError(t, r.putObject(testCell, "key"))
		require.LessOrEqual(t, former.findReplica(testCell).Status.LastIndex, tailIndex)
		time.Sleep(markDelay)
		r.restartOnly()
		former.disk = snapshot
		setPartitioned(false, others[1], r.w)
		r.restartOnly(former.name, others[1].name, "w")
		r.requireRefutedByMark(former)
	})
}

// A leader reports the first entry of its term before it serves.
func TestMarkOfALeadersFirstEntryHasItsTerm(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		// The entry must commit more than 10 ms after the election, or its report waits until the leader serves.
		slowLog := &writeFault{testJournalPath, func() error { time.Sleep(20 * time.Millisecond); return nil }}
		r.b.disk.fault.Store(slowLog)
		r.c.disk.fault.Store(slowLog)
		former := r.a.findReplica(testCell).Status
		r.a.powerOff()
		r.waitUntil("the cell has another leader", func() bool { return r.getStatus().Cells[0].Leader != "" })
		time.Sleep(3 * markDelay)
		for _, machine := range []*testMachine{r.b, r.c} {
			status, mark := machine.findReplica(testCell).Status, machine.getWitnessedMark()
			require.Greater(t, status.LastTerm, former.LastTerm)
			require.Equal(t, former.LastIndex+1, mark.Index)
			require.Equal(t, status.LastTerm, mark.Term)
		}
	})
}

// The test sends the acknowledgement that b sent between a snapshot of its memory and the revert to it.
// Node b then has the state of that snapshot, and no restart makes it ask the witness.
func TestRevertOfARunningProcessWhileTheOtherReplicaWithTheWriteIsDown(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		require.NoError(t, r.putObject(testCell, "earlier-key"))
		for _, follower := range []string{"b", "c"} {
			r.network.SetConditions(faultnet.Link{From: "a", To: follower}, faultnet.Conditions{Blocked: true})
		}
		leader, reverted := r.a.node.host.FindReplica(testCell), r.b.findReplica(testCell)
		time.AfterFunc(10*time.Millisecond, func() {
			status := leader.Status()
			leader.Step(r.b.address, &peerpb.RaftMessage{
				Type: peerpb.RaftMessage_APPEND_RESPONSE, From: reverted.ReplicaId, To: status.ReplicaId,
				CellId: uint32(testCell), Incarnation: status.Cell.Incarnation,
				Term: status.Term, Index: status.LastIndex,
			})
		})
		require.NoError(t, r.putObject(testCell, "key"))
		time.Sleep(markDelay)
		require.Greater(t, r.b.getWitnessedMark().Index, r.b.findReplica(testCell).Status.LastIndex)
		r.a.powerOff()
		r.requireRollbackLosesKey()
	})
}

func TestMarkIsSentWithTheAcknowledgementWhileAVoterIsDown(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.c.powerOff()
		time.Sleep(2500 * time.Millisecond)
		r.writeAfterSnapshot(r.b, time.Millisecond)
		r.b.start()
		r.c.start()
		r.requireRefutedByMark(r.b)
	})
}

func TestRestartAsksTheMarkWitnessesOfItsStoredMap(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		reconnect := r.c.isolate()
		r.writeAfterSnapshot(r.b, markDelay)
		reconnect()
		// These nodes displace w as the witness of its rack. The restarted b fetches the map from c.
		var added []routing.Node
		for i := range 50 {
			name := fmt.Sprint("w", i)
			added = append(added, routing.Node{Name: name, Rack: r.w.describe().Rack, Address: name + ":1"})
		}
		var err error
		r.routingMap, err = r.routingMap.Apply(routing.Change{SetNodes: added})
		require.NoError(t, err)
		r.pushMap(r.c, r.w)
		r.b.start()
		r.requireRefutedByMark(r.b)
	})
}

func TestPowerLossesUnderWritesMakeNoReplicaSuspect(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		var isDone atomic.Bool
		var writers sync.WaitGroup
		defer writers.Wait()
		defer isDone.Store(true)
		for range 4 {
			writers.Go(func() {
				for !isDone.Load() {
					_ = r.putObject(testCell, "key") // A write may fail without a majority.
					time.Sleep(7 * time.Millisecond)
				}
			})
		}
		voters, random := []*testMachine{r.a, r.b, r.c}, rand.New(rand.NewPCG(1, 1))
		for range 12 {
			// The leader has uncommitted entries if it is the last voter to stop.
			for _, index := range random.Perm(len(voters)) {
				voters[index].powerOff()
				time.Sleep(time.Duration(random.IntN(50)) * time.Millisecond)
			}
			for _, index := range random.Perm(len(voters)) {
				voters[index].start()
				time.Sleep(time.Duration(random.IntN(2500)) * time.Millisecond)
			}
			r.waitUntilHealthy()
		}
		require.EqualValues(t, 4, r.a.findReplica(testCell).GetStatus().GetCell().GetNextReplicaId())
	})
}

func TestWriteDoesNotWaitForASilentMarkWitness(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.c.powerOff()
		time.Sleep(time.Second)
		r.w.isolate()
		for range 20 {
			startTime := time.Now()
			require.NoError(t, r.putObject(testCell, "key"))
			require.Less(t, time.Since(startTime), 5*time.Millisecond)
			time.Sleep(3 * time.Millisecond)
		}
	})
}
