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
