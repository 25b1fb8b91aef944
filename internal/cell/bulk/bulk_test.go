package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/index/indextest"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/rpc/bulkcall"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

const (
	account, bucket = "acme", "photos"
	// versionCount fills several batches of testBatchSize.
	versionCount, testBatchSize = 300, 1000
)

var errInterrupted = errors.New("interrupted")

// region is one replicated cell whose nodes run the Service over gRPC. It is a Router.
type region struct {
	*celltest.ReplicatedCell
	t          *testing.T
	routingMap *routing.Map
	network    *transporttest.Network
	client     *bulkcall.Client
	// beforeLostResponse, if set, runs after the next successful stream, whose caller then gets an error.
	beforeLostResponse atomic.Pointer[func()]
}

func (r *region) interceptStream(
	server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler,
) error {
	if err := handler(server, stream); err != nil {
		return err
	}
	if run := r.beforeLostResponse.Swap(nil); run != nil {
		(*run)()
		return cellindexv1.NewError(cellindexv1.Error_OUTCOME_UNKNOWN, "the response is lost")
	}
	return nil
}

func runInRegion(t *testing.T, test func(*testing.T, *region)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := &region{
			t:              t,
			ReplicatedCell: celltest.Start(t, celltest.Options{ID: 1, Spans: []routing.Span{routing.FullSpan}}),
		}
		r.routingMap = celltest.NewRoutingMap(t)
		r.network = transporttest.NewNetwork()
		for _, node := range r.Nodes() {
			server := grpc.NewServer(grpc.StreamInterceptor(r.interceptStream),
				grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second}))
			cellindexv1.RegisterBulkServiceServer(
				server,
				NewService(func() *routing.Map { return r.routingMap }, func(routing.CellID) *cell.Cell {
					return r.GetReplica(node)
				}),
			)
			listener, err := r.network.Listen(node.Member().Address)
			require.NoError(t, err)
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(server.Stop)
		}
		pool := transport.NewPool(transport.Dialer{Network: r.network})
		t.Cleanup(pool.Close)
		r.client = bulkcall.NewClient(r, pool)
		r.client.BatchSize = testBatchSize
		test(t, r)
	})
}

func (r *region) Map() *cellindexv1.RoutingMap            { return r.routingMap.Proto() }
func (r *region) RefreshMap(context.Context) error        { return nil }
func (r *region) LocateKey(_, _, _ string) routing.CellID { return 1 }

func (r *region) GetBucket(
	_ context.Context,
	request *cellindexv1.GetBucketRequest,
) (*cellindexv1.GetBucketResponse, error) {
	return r.callCell(request).Response.GetGetBucket(), nil
}

func (r *region) callCell(body cellindexv1.RequestBody) cell.Result {
	request := body.Envelope()
	if request.IsMutation() {
		request.SetRequestID(rand.Text())
		request.SetCommitDeadline(int64(r.getObject(0).SpanTime + time.Minute))
	}
	return r.Do(cell.Call{Request: request, Key: r.routingMap.Hasher().Key(account, request.Bucket())})
}

func (r *region) getObject(index int) cell.Result {
	return r.callCell(&cellindexv1.GetObjectRequest{Account: account, Bucket: bucket, Key: formatKey(index)})
}

func formatKey(index int) string { return fmt.Sprintf("key-%06d", index) }

func newSource(name string, count int) bulkcall.Source {
	versions := func(yield func(*cellindexv1.ObjectVersion, error) bool) {
		for i := range count {
			key := formatKey(i)
			if !yield(&cellindexv1.ObjectVersion{Key: key, Size: int64(i), Location: []byte(key)}, nil) {
				return
			}
		}
	}
	return bulkcall.Source{Account: account, Bucket: name, ID: "input", Versions: versions, Options: newOptions(count)}
}

func newOptions(count int) *cellindexv1.ImportOptions {
	return &cellindexv1.ImportOptions{ConfirmedVersionCount: new(int64(count)), AcceptUnverifiedLocations: true}
}

// importBucket returns the number of versions that it has added.
func (r *region) importBucket(count int, afterBatch func() error) (addedCount int64, _ error) {
	sources := slices.Values([]bulkcall.Source{newSource(bucket, count)})
	err := r.client.Import(r.t.Context(), sources, func(result *cellindexv1.ImportResult) error {
		if result.Error != nil {
			return result.Error
		}
		addedCount += result.AddedVersionCount
		return afterBatch()
	})
	return addedCount, err
}

func newExportRequest(name string) *cellindexv1.ExportBucketRequest {
	return &cellindexv1.ExportBucketRequest{Account: account, Bucket: name}
}

func (r *region) cancelImport(importID string) (isCanceled bool, _ error) {
	request := &cellindexv1.CancelImportRequest{Account: account, Bucket: bucket, ImportId: importID}
	response, err := r.client.CancelImport(r.t.Context(), request)
	return response.GetCanceled(), err
}

func continueImport() error  { return nil }
func interruptImport() error { return errInterrupted }

// requireVersions runs afterPage while the export is open.
func (r *region) requireVersions(name string, expectedCount int, afterPage ...func()) {
	r.t.Helper()
	count := 0
	require.NoError(
		r.t,
		r.client.Export(r.t.Context(), newExportRequest(name), func(page *cellindexv1.ExportBucketResponse) error {
			for _, version := range page.Versions {
				require.Equal(r.t, formatKey(count), version.Key)
				count++
			}
			for _, run := range afterPage {
				run()
			}
			return nil
		}),
	)
	require.Equal(r.t, expectedCount, count)
}

func TestImportContinuesAfterAPowerLossAtEachBatch(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		_, err := r.importBucket(versionCount, func() error {
			for _, node := range r.Nodes() {
				node.Crash()
			}
			for _, node := range r.Nodes() {
				node.Restart()
			}
			return nil
		})
		require.NoError(t, err)
		r.requireVersions(bucket, versionCount)
		r.RequireEqualDigests()
	})
}

func TestInterruptedImportIsHiddenAndResumes(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		require.Nil(t, r.callCell(&cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket}).Error)
		require.ErrorIs(t, r.getObject(0).Error, cellindexv1.Error_NO_SUCH_KEY, "this caches that the bucket exists")
		firstCount, err := r.importBucket(versionCount, interruptImport)
		require.ErrorIs(t, err, errInterrupted)
		require.ErrorIs(t, r.getObject(0).Error, cellindexv1.Error_NO_SUCH_BUCKET)
		listing := r.callCell(&cellindexv1.ListObjectsRequest{Account: account, Bucket: bucket})
		require.ErrorIs(t, listing.Error, cellindexv1.Error_NO_SUCH_BUCKET)

		r.WaitForLeader().Crash()
		secondCount, err := r.importBucket(versionCount, continueImport)
		require.NoError(t, err)
		require.Positive(t, firstCount)
		require.EqualValues(t, versionCount, firstCount+secondCount)
		require.Nil(t, r.getObject(0).Error)
		r.requireVersions(bucket, versionCount)
	})
}

func TestNewLeaderRefusesALocationOfAnEarlierBatch(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		_, err := r.importBucket(versionCount, interruptImport)
		require.ErrorIs(t, err, errInterrupted)
		r.WaitForLeader().Crash()

		source := newSource(bucket, versionCount)
		distinctVersions := source.Versions
		source.Versions = func(yield func(*cellindexv1.ObjectVersion, error) bool) {
			distinctVersions(yield)
			yield(&cellindexv1.ObjectVersion{Key: "last", Location: []byte(formatKey(0))}, nil)
		}
		source.Options = newOptions(versionCount + 1)
		ignoreResult := func(*cellindexv1.ImportResult) error { return nil }
		err = r.client.Import(t.Context(), slices.Values([]bulkcall.Source{source}), ignoreResult)
		require.ErrorContains(t, err, fmt.Sprintf("line %d: a location has another key in line 1.", versionCount+1))
		require.ErrorIs(t, r.getObject(0).Error, cellindexv1.Error_NO_SUCH_BUCKET)
	})
}

func TestCanceledImportLeavesNothing(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		_, err := r.importBucket(versionCount, interruptImport)
		require.ErrorIs(t, err, errInterrupted)
		isCanceled, err := r.cancelImport("")
		require.NoError(t, err)
		require.True(t, isCanceled)
		_, err = r.importBucket(2, continueImport)
		require.NoError(t, err)
		r.requireVersions(bucket, 2)
	})
}

func TestImportWaitsForAMoveAndIsRefusedByAFullDisk(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		r.IsDiskFull.Store(true)
		_, err := r.importBucket(1, continueImport)
		require.ErrorIs(t, err, cellindexv1.Error_DISK_FULL)
		r.IsDiskFull.Store(false)

		move := ownership.Move{ID: "move", Span: routing.FullSpan, Source: 1, Destination: 2, Epoch: 2}
		cancelTime := time.Now().Add(2 * bulkcall.OutageTimeout)
		require.NoError(
			t,
			r.FindLeader().RunAsLeader(t.Context(), func(ctx context.Context, leader *cell.Leader) error {
				time.AfterFunc(time.Until(cancelTime), func() { leader.Transitions.Cancel(move.ID, "test") })
				return leader.Transitions.StartMove(move).Wait(ctx)
			}),
		)
		_, err = r.importBucket(1, continueImport)
		require.NoError(t, err)
		require.False(t, time.Now().Before(cancelTime))
	})
}

func TestSmallBucketsShareLogEntries(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		const sizeOfEach = 5
		var sources []bulkcall.Source
		for i := range bulkcall.MaxBatchBucketCount + 1 {
			sources = append(sources, newSource(fmt.Sprint("bucket-", i), sizeOfEach))
		}
		hasher := r.routingMap.Hasher()
		slices.SortFunc(
			sources,
			func(a, b bulkcall.Source) int {
				return hasher.Key(account, a.Bucket).Compare(hasher.Key(account, b.Bucket))
			},
		)
		leader := r.WaitForLeader().Replica()
		earlierCount := leader.Status().Counters.EntriesProposed
		r.client.BatchSize = bulkcall.MaxBatchSize / 2
		require.NoError(
			t,
			r.client.Import(t.Context(), slices.Values(sources), func(*cellindexv1.ImportResult) error { return nil }),
		)
		require.Equal(t, earlierCount+2, leader.Status().Counters.EntriesProposed)
		r.requireVersions(sources[0].Bucket, sizeOfEach)
		r.requireVersions(sources[bulkcall.MaxBatchBucketCount].Bucket, sizeOfEach)
	})
}

func TestClientImportsMoreSmallVersionsThanOneBatchHolds(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		const count = 2*bulkcall.MaxBatchRowCount + 1
		r.client.BatchSize = bulkcall.MaxBatchSize / 2
		addedCount, err := r.importBucket(count, continueImport)
		require.NoError(t, err)
		require.EqualValues(t, count, addedCount)
	})
}

func TestExportIsASnapshotAndOutlivesTheLeadership(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		// The versions exceed what gRPC buffers, so the node is still reading after the first page.
		const count = 250_000
		r.client.BatchSize = bulkcall.MaxBatchSize / 2
		_, err := r.importBucket(count, continueImport)
		require.NoError(t, err)
		r.requireVersions(bucket, count, sync.OnceFunc(func() {
			deletion := &cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: formatKey(count - 1)}
			require.Nil(t, r.callCell(deletion).Error)
			require.NoError(t, r.WaitForLeader().Replica().TransferLeadership(t.Context(), 0))
		}))
	})
}

// The command of the previous release sends no keys, and drops the fields that it does not know.
func TestExportWithoutKeysRefusesNewerFields(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		for name, requests := range map[string][]cellindexv1.RequestBody{
			"plain": {&cellindexv1.CreateBucketRequest{Account: account, Bucket: "plain"}},
			"locked": {
				&cellindexv1.CreateBucketRequest{Account: account, Bucket: "locked", ObjectLockEnabled: true},
			},
			"attributes": {
				&cellindexv1.CreateBucketRequest{Account: account, Bucket: "attributes"},
				&cellindexv1.PutObjectRequest{
					Account: account, Bucket: "attributes", Key: "a", FrontEndAttributes: []byte("wrapped key"),
				},
			},
		} {
			for _, request := range requests {
				require.Nil(t, r.callCell(request).Error)
			}
			export := func(ctx context.Context, service cellindexv1.BulkServiceClient, _ routing.CellID) error {
				request := &cellindexv1.ExportBucketRequest{Cell: 1, Account: account, Bucket: name}
				stream, err := service.ExportBucket(ctx, request)
				if err == nil {
					_, err = stream.Recv()
				}
				return err
			}
			if err := r.client.CallLeader(t.Context(), account, name, "", time.Minute, export); name == "plain" {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, cellindexv1.Error_NOT_IMPLEMENTED, "bucket %q", name)
			}
			ignorePage := func(*cellindexv1.ExportBucketResponse) error { return nil }
			require.NoError(t, r.client.Export(t.Context(), newExportRequest(name), ignorePage))
		}
	})
}

func TestChangeCursorOfAResumedExportHasExactlyTheChangesThatItLacks(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		const count = 100_000 // It exceeds what gRPC buffers.
		r.client.BatchSize = bulkcall.MaxBatchSize / 2
		_, err := r.importBucket(count, continueImport)
		require.NoError(t, err)
		enabling := &cellindexv1.PutBucketChangeFeedRequest{Account: account, Bucket: bucket, Enabled: true}
		require.Nil(t, r.callCell(enabling).Error)
		deleteKeysAndRestartLeader := sync.OnceFunc(func() {
			for _, index := range []int{0, count - 1} {
				deletion := &cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: formatKey(index)}
				require.Nil(t, r.callCell(deletion).Error)
			}
			leader := r.WaitForLeader()
			leader.Crash()
			leader.Restart()
		})
		exportedCount, request := 0, &cellindexv1.ReadChangesRequest{Account: account, Bucket: bucket}
		err = r.client.Export(
			t.Context(),
			newExportRequest(bucket),
			func(page *cellindexv1.ExportBucketResponse) error {
				deleteKeysAndRestartLeader()
				exportedCount, request.Cursor = exportedCount+len(page.Versions), page.ChangeCursor
				return nil
			},
		)
		require.NoError(t, err)
		require.Equal(t, count-1, exportedCount)
		result := r.callCell(request)
		require.Nil(t, result.Error)
		changes := indextest.ReceiveResponse(result.Response).GetReadChanges().Changes
		require.Len(t, changes, 1)
		require.Equal(t, formatKey(0), changes[0].Key)
	})
}
