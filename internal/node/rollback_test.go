package node

import (
	"math"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/replicahost"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

func (r *testRegion) setBlocked(from, to string, isBlocked bool) {
	link := faultnet.Link{From: from, To: to}
	r.network.ResetConnections(from, []string{to})
	r.network.SetConditions(link, faultnet.Conditions{Blocked: isBlocked})
	r.network.SetConditions(link.Reverse(), faultnet.Conditions{Blocked: isBlocked})
}

// suppressWitnessedMarks makes w, the only mark witness, ignore the marks of the three original replicas, so
// that another mechanism must detect a rollback. A witness keeps only the mark of the highest incarnation.
// Isolating or restarting w would also remove its record of the generations.
func (r *testRegion) suppressWitnessedMarks() {
	for replicaID := uint64(1); replicaID <= 3; replicaID++ {
		r.exchangeMarks(&peerpb.LogMark{Incarnation: math.MaxUint32, ReplicaId: replicaID})
	}
}

// runWithAndWithoutMarks runs test in a default region, and in one whose witnessed marks cannot mask a failure.
func runWithAndWithoutMarks(t *testing.T, test func(*testing.T, *testRegion)) {
	t.Parallel()
	t.Run("with marks", func(t *testing.T) { runInRegion(t, 1, test) })
	t.Run("without marks", func(t *testing.T) {
		runInRegion(t, 1, func(t *testing.T, r *testRegion) {
			r.suppressWitnessedMarks()
			test(t, r)
		})
	})
}

func TestRecentCopyDoesNotConfirmADeposedLeader(t *testing.T) {
	runWithAndWithoutMarks(t, func(t *testing.T, r *testRegion) {
		r.setBlocked("stale", "c", true)
		config := client.Config{Endpoints: []string{r.w.address}, Network: r.network.NewEndpoint("stale")}
		staleClient, err := client.New(t.Context(), config)
		require.NoError(t, err)
		defer staleClient.Close()
		request := &cellindexv1.GetObjectRequest{Account: testAccount, Bucket: r.findBucket(testCell), Key: "key"}
		_, err = staleClient.GetObject(t.Context(), request)
		require.Error(t, err)
		oldCopy := r.b.disk.copySyncedData()
		// The generation must not advance with the vote, or a witness would detect the copy.
		r.b.disk.fault.Store(&writeFault{"generation", func() error { return syscall.EIO }})

		for _, other := range []string{"client", "b", "c"} {
			r.setBlocked("a", other, true)
		}
		time.Sleep(20 * time.Millisecond)
		require.NoError(t, r.putObject(testCell, "key"))
		r.b.powerOff()
		r.b.disk = oldCopy
		r.setBlocked("a", "b", false)
		r.b.start()
		time.Sleep(250 * time.Millisecond)
		time.AfterFunc(300*time.Millisecond, r.network.Heal)

		_, err = staleClient.GetObject(t.Context(), request)
		require.NoError(t, err)
		require.NoError(t, r.putObject(testCell, "later-key"))
		r.waitUntilHealthy()
		r.requireKeys(testCell, "key", "later-key")
	})
}

func runInLargeRegion(t *testing.T, test func(*testing.T, *testRegion)) {
	runWithSpares(t, []string{"a2", "a3", "b2", "b3", "c2", "c3"}, test)
}

func (r *testRegion) restartOnly(names ...string) {
	for _, machine := range r.listMachines() {
		machine.powerOff()
	}
	for _, name := range names {
		r.findMachine(name).start()
	}
}

func TestOldCopyWaitsForAQuorumOfWitnesses(t *testing.T) {
	runInLargeRegion(t, func(t *testing.T, r *testRegion) {
		oldCopy := r.b.disk.copySyncedData()
		r.restartOnly("a", "a2", "a3", "b", "b2", "b3")
		require.NoError(t, r.putObject(testCell, "key"), "a rack and the control cell may be down")
		r.restartOnly()
		r.b.disk = oldCopy
		r.restartOnly("b", "c", "c2", "c3")
		r.requireNoLeaderFor(30 * time.Second)

		r.findMachine("b2").start()
		r.b.waitForState(testCell, peerpb.ReplicaReport_SUSPECT)
		r.a.start()
		r.requireKeys(testCell, "key")
	})
}

func TestOldCopyOfOneReplicaDoesNotElectALaggingOne(t *testing.T) {
	runWithAndWithoutMarks(t, func(t *testing.T, r *testRegion) {
		r.c.isolate()
		oldCopy := r.b.disk.copySyncedData()
		require.NoError(t, r.putObject(testCell, "key"))
		time.Sleep(3 * time.Second)
		r.writeOnlyToAAndB("later-key")
		r.b.restoreReplica(oldCopy)
		r.b.start()
		r.requireNoLeaderFor(20 * time.Second)

		r.a.start()
		r.waitForRebuild(r.b, testCell)
		r.requireKeys(testCell, "key", "later-key")
	})
}

func TestCompleteCellStartsWithoutAnyOtherNode(t *testing.T) {
	runInLargeRegion(t, func(t *testing.T, r *testRegion) {
		// The nodes of a second cell of node a stay down.
		var members []*peerpb.Member
		for _, name := range []string{"a", "b2", "c2"} {
			node := r.findMachine(name).describe()
			members = append(members, &peerpb.Member{Node: name, Rack: node.Rack, Address: node.Address})
		}
		require.NoError(t, r.a.node.host.BootstrapReplica(t.Context(), replica.NewDescriptor(2, members...), nil))

		r.restartOnly("a", "b", "c")
		require.NoError(t, r.putObject(testCell, "key"))
		require.Equal(t, peerpb.ReplicaReport_STARTING, r.a.findReplica(2).State)
	})
}

func TestReplicaWithAConflictingCommittedEntryIsArchivedAtOnce(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		reconnect := r.c.isolate()
		oldCopy, oldWitness := r.b.disk.copySyncedData(), r.w.disk.copySyncedData()
		require.NoError(t, r.putObject(testCell, "lost"))
		r.writeOnlyToAAndB("also-lost")
		reconnect()
		r.w.powerOff()
		r.b.disk, r.w.disk = oldCopy, oldWitness
		r.restartOnly("b", "c", "w")
		require.NoError(t, r.putObject(testCell, "key"))

		r.a.start()
		r.waitForRebuild(r.a, testCell)
		require.Equal(t, []string{"cell-001.1"}, r.a.listDirectory("/data/archive"))
		r.waitUntil("the node reports its archive", func() bool {
			return r.a.node.Report().Disk.ArchivedReplicaCount == 1
		})
	})
}

// copyRegion returns a region on another network that starts from copies of all disks.
func (r *testRegion) copyRegion() *testRegion {
	copied := newTestRegion(r.t)
	copied.routingMap = r.routingMap
	for i, machine := range copied.listMachines() {
		machine.disk = r.listMachines()[i].disk.copySyncedData()
	}
	return copied
}

func TestCopyOfARegionIsRejected(t *testing.T) {
	for name, originals := range map[string][]string{
		"all originals run":    {"a", "b", "c", "w"},
		"one original is down": {"a", "c", "w"},
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				r.restartOnly()
				copied := r.copyRegion()
				// The copy gets a higher generation, term and routing map version than the original.
				for range 5 {
					copied.restartOnly("a", "b", "c", "w")
					time.Sleep(5 * time.Second)
				}
				for _, machine := range copied.listMachines() {
					machine.address = machine.name + "-copy:1"
				}
				var err error
				copied.routingMap, err = r.routingMap.Apply(routing.Change{SetNodes: copied.describeNodes()[:2]})
				require.NoError(t, err)
				copied.pushMap(copied.listMachines()...)

				r.restartOnly(originals...)
				require.NoError(t, r.putObject(testCell, "key"))
				copied.network = r.network
				copied.restartOnly("a", "b", "c", "w")
				time.Sleep(20 * time.Second)
				requireRefusal(t, copied.b, r.c)

				require.NoError(t, r.putObject(testCell, "later-key"))
				r.requireKeys(testCell, "key", "later-key")
				for _, machine := range []*testMachine{r.a, r.c} {
					require.Equal(t, r.routingMap.Version(), machine.node.maps.Current().Version())
					require.EqualValues(t, 4, machine.findReplica(testCell).GetStatus().GetCell().GetNextReplicaId())
				}
				require.Equal(t, peerpb.ReplicaReport_STARTING, copied.a.findReplica(testCell).State)
			})
		})
	}
}

// requireRefusal checks that original accepts neither a peer call nor a Raft stream of duplicate.
func requireRefusal(t *testing.T, duplicate, original *testMachine) {
	connection, err := duplicate.node.pool.Get(original.address)
	require.NoError(t, err)
	update := &cellindexv1.RoutingMapUpdate{Full: duplicate.region.routingMap.Proto()}
	_, err = peerpb.NewNodeServiceClient(connection).PushRoutingMap(t.Context(), update)
	require.ErrorContains(t, err, "is a duplicate")

	stream := duplicate.node.dialer.OpenStream(original.address, replicahost.RaftProtocol, discardingReceiver{})
	defer stream.Close()
	time.Sleep(time.Second)
	require.ErrorContains(t, stream.Err(), "knows no node")
}

type discardingReceiver struct{}

func (discardingReceiver) Receive(*transport.Stream, [][]byte) error { return nil }
func (discardingReceiver) Closed(*transport.Stream, error)           {}

func TestCurrentCopyOfARunningNodeIsRejected(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		duplicate := r.newMachine("b")
		duplicate.disk, duplicate.address = r.b.disk.copySyncedData(), "b-copy:1"
		duplicate.start()
		time.Sleep(10 * time.Second)
		requireRefusal(t, duplicate, r.a)
		require.EqualValues(t, 4, r.b.findReplica(testCell).GetStatus().GetCell().GetNextReplicaId())
	})
}

func TestCopyFromJustBeforeAVoteIsSuspectWhileTheNewLeaderIsUnreachable(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 200 * time.Millisecond {
		t.Run(phase.String(), func(t *testing.T) {
			runWithAndWithoutMarks(t, func(t *testing.T, r *testRegion) {
				time.Sleep(time.Second + phase)
				oldCopy := r.b.disk.copySyncedData()
				for _, other := range []string{"client", "b", "c"} {
					r.setBlocked("a", other, true)
				}
				require.NoError(t, r.putObject(testCell, "key"))
				time.Sleep(50 * time.Millisecond)
				r.b.powerOff()
				reconnect := r.c.isolate()
				r.b.disk = oldCopy
				r.setBlocked("a", "b", false)
				r.b.start()
				r.b.waitForState(testCell, peerpb.ReplicaReport_SUSPECT)

				reconnect()
				r.waitForRebuild(r.b, testCell)
				r.requireKeys(testCell, "key")
			})
		})
	}
}
