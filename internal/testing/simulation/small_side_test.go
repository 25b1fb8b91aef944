package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// These tests request a change on the small side of a partition, and then run a recovery on the large side.

// partitionSmallSide adds the control cell to smallSide, and returns the other machines.
func (r *Region) partitionSmallSide(smallSide ...*Machine) (largeSide []*Machine, heal func()) {
	smallSide = slices.Concat(smallSide, r.ControlMachines())
	largeSide = slices.DeleteFunc(slices.Clone(r.Machines), func(machine *Machine) bool {
		return slices.Contains(smallSide, machine)
	})
	require.Greater(r.t, 2*len(largeSide), len(r.Machines))
	time.Sleep(time.Second)
	return largeSide, r.Partition(ListHosts(smallSide...), ListHosts(largeSide...))
}

// keyWriter records the acknowledged keys of some buckets. Each bucket has the name of its account.
type keyWriter struct {
	region  *Region
	client  *client.Client
	buckets []string
	keys    []string
}

func newKeyWriter(region *Region, bucketCount int) *keyWriter {
	w := &keyWriter{region: region, client: region.NewClient("writer")}
	for i := range bucketCount {
		name := fmt.Sprint("bucket-", i)
		request := &cellindexv1.CreateBucketRequest{Account: name, Bucket: name}
		_, err := w.client.CreateBucket(region.t.Context(), request)
		require.NoError(region.t, err)
		w.buckets = append(w.buckets, name)
	}
	return w
}

func (w *keyWriter) putKey(key string) {
	for _, name := range w.buckets {
		request := &cellindexv1.PutObjectRequest{Account: name, Bucket: name, Key: key, Etag: key}
		_, err := w.client.PutObject(w.region.t.Context(), request)
		if cellindexv1.AsError(err).GetReason() == cellindexv1.Error_OUTCOME_UNKNOWN {
			// A recovery has moved span time past the client's estimate.
			_, err = w.client.PutObject(w.region.t.Context(), request)
		}
		require.NoError(w.region.t, err)
	}
	w.keys = append(w.keys, key)
}

// requireEveryKey also writes and reads through a client that has only the current map.
func (w *keyWriter) requireEveryKey() {
	w.putKey("by-old-client")
	clients := []*client.Client{w.client, w.region.NewClient("new-writer")}
	w.client = clients[1]
	w.putKey("by-new-client")
	for _, reader := range clients {
		for _, name := range w.buckets {
			request := &cellindexv1.ListObjectsRequest{Account: name, Bucket: name}
			response, err := reader.ListObjects(w.region.t.Context(), request)
			require.NoError(w.region.t, err)
			var actual []string
			for _, object := range response.Objects {
				actual = append(actual, object.Key)
			}
			require.ElementsMatch(w.region.t, w.keys, actual, name)
		}
	}
	plan, err := cellindexv1.NewAdminServiceClient(w.region.ConnectToControl()).RepairSpans(
		w.region.t.Context(), &cellindexv1.RepairSpansRequest{DryRun: true},
	)
	require.NoError(w.region.t, err)
	require.Empty(w.region.t, plan.Spans)
}

func TestRecoveryLosesNoBucketToAMoveOnTheSmallSide(t *testing.T) {
	for _, lostRole := range []string{"source", "destination"} {
		t.Run(lostRole, func(t *testing.T) {
			t.Parallel()
			Run(t, Config{NodeCount: 15, CellCount: 2}, func(t *testing.T, region *Region) {
				writer := newKeyWriter(region, 1)
				writer.putKey("before-partition")
				bucket := writer.buckets[0]
				source := writer.client.Locate(bucket, bucket)
				lost, other := source, 3-source
				if lostRole == "destination" {
					lost, other = other, lost
				}
				voters := region.WaitForVoters(lost)
				moves := cellindexv1.NewMoveServiceClient(region.ConnectToControl())
				largeSide, heal := region.partitionSmallSide(append(region.WaitForVoters(other), voters[:2]...)...)

				started, err := moves.MoveBucket(
					t.Context(), &cellindexv1.MoveBucketRequest{Account: bucket, Bucket: bucket},
				)
				require.NoError(t, err)
				time.Sleep(20 * time.Second)
				waiting, err := moves.GetMove(t.Context(), &cellindexv1.GetMoveRequest{Id: started.Id})
				require.NoError(t, err)
				require.Equal(t, cellindexv1.Move_ANNOUNCING, waiting.State)
				require.Contains(t, waiting.WaitReason, "10 of 18 nodes have not stored routing map")
				if lost != source {
					writer.putKey("on-small-side")
				}

				PowerOff(voters[:2]...)
				request := &cellindexv1.RecoverCellRequest{
					Cell: lost.String(), DiscardedNodes: ListHosts(voters[:2]...), AcceptFreedLocations: true,
					StoppedNodes: ListHosts(voters[:2]...), UncommittedAction: cellindexv1.UncommittedWrites_KEEP,
				}
				recoveries := cellindexv1.NewRecoveryServiceClient(region.Connect(largeSide[0]))
				_, err = recoveries.RecoverCell(t.Context(), request)
				require.NoError(t, err)
				if lost == source {
					writer.putKey("on-large-side")
				}
				heal()
				for _, machine := range voters[:2] {
					machine.WipeDisk()
					machine.Start()
				}
				region.WaitUntil("the move has succeeded", func(*cellindexv1.RegionStatus) bool {
					move, _ := cellindexv1.NewMoveServiceClient(region.ConnectToControl()).GetMove(
						t.Context(), &cellindexv1.GetMoveRequest{Id: started.Id},
					)
					return move.GetState() == cellindexv1.Move_SUCCEEDED
				})
				writer.requireEveryKey()
			})
		})
	}
}

func TestControlRecoveryLosesNoBucketToACellAddedOnTheSmallSide(t *testing.T) {
	for name, reusesID := range map[string]bool{"forgotten cell": false, "reused ID": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, Config{NodeCount: 10}, func(t *testing.T, region *Region) {
				addCell := func() {
					request := &cellindexv1.StartOperationRequest{
						Id: "addition", Kind: cellindexv1.Operation_ADD_CELLS, CellCount: 1,
					}
					adminService := cellindexv1.NewAdminServiceClient(region.ConnectToControl())
					_, err := adminService.StartOperation(t.Context(), request)
					require.NoError(t, err)
				}
				writer := newKeyWriter(region, 12)
				writer.putKey("before-partition")
				largeSide, heal := region.partitionSmallSide(region.WaitForVoters(1)...)
				addCell()
				time.Sleep(30 * time.Second)
				require.Zero(t, region.countReplicasOf(2))
				writer.putKey("on-small-side")

				PowerOff(region.ControlMachines()...)
				_, err := region.recoverControlOn(largeSide[0])
				require.NoError(t, err)
				heal()
				region.WaitUntilHealthy()
				if reusesID {
					addCell()
					region.WaitForCell(2)
					region.WaitUntil("the cell is added", func(*cellindexv1.RegionStatus) bool {
						response, _ := cellindexv1.NewAdminServiceClient(region.ConnectToControl()).ListOperations(
							t.Context(), &cellindexv1.ListOperationsRequest{},
						)
						return slices.ContainsFunc(response.GetOperations(), func(listed *cellindexv1.Operation) bool {
							return listed.State == cellindexv1.Operation_SUCCEEDED
						})
					})
				}
				writer.requireEveryKey()
			})
		})
	}
}
