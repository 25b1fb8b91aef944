package cell_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

func toPosition(key string) routing.Position { return routing.Position{Key: bucketKey, ObjectKey: key} }

func (f *fixture) splitAt(boundary string) {
	require.NoError(f.t, f.leader.Load().Partitions.Split(f.t.Context(), toPosition(boundary), scheduling.MoveWork))
}

func (f *fixture) mergeAt(boundary string) {
	require.NoError(f.t, f.leader.Load().Partitions.Merge(f.t.Context(), toPosition(boundary)))
}

// newKeyedCall takes the deadline from the partition that body selects.
func (f *fixture) newKeyedCall(body cellindexv1.RequestBody) cell.Call {
	request := body.Envelope()
	call := cell.Call{Request: request, Key: bucketKey, GeneratedID: true, GeneratedDeadline: true}
	if request.IsMutation() {
		request.SetRequestID(rand.Text())
		spanTime := f.Do(f.newGet(bucketKey, cmp.Or(request.RoutedKey(), "\x00"))).SpanTime
		request.SetCommitDeadline(int64(spanTime + time.Minute))
	}
	return call
}

func newObjectPut(key string) *cellindexv1.PutObjectRequest {
	return &cellindexv1.PutObjectRequest{Account: account, Bucket: bucket, Key: key, Location: []byte(rand.Text())}
}

func (f *fixture) readUsage(partitionKey string) *cellindexv1.GetBucketUsageResponse {
	request := &cellindexv1.GetBucketUsageRequest{Account: account, Bucket: bucket, PartitionKey: partitionKey}
	return f.requireSuccess(f.newKeyedCall(request)).GetGetBucketUsage()
}

func (f *fixture) fetchGarbageKeys() (keys []string) {
	for request := (&cellindexv1.FetchGarbageRequest{Span: routing.SingleKeySpan(bucketKey).Proto()}); ; {
		page := f.requireSuccess(f.newKeyedCall(request)).GetFetchGarbage()
		for _, record := range page.Records {
			keys = append(keys, record.Key)
		}
		if request.Cursor = page.NextCursor; request.Cursor == nil {
			return keys
		}
	}
}

func TestSplitUnderWritesLeavesExactUsageAndAllGarbage(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		f.requireSuccess(f.newKeyedCall(&cellindexv1.PutBucketVersioningRequest{Account: account, Bucket: bucket}))
		const putCount = 1200 // Their garbage takes several steps.
		var expectedKeys []string
		split := make(chan error, 1)
		for i := range putCount {
			key := "az"[i%2:][:1]
			if f.requireSuccess(f.newKeyedCall(newObjectPut(key))); i >= 2 {
				expectedKeys = append(expectedKeys, key)
			}
			if i == putCount-20 {
				go func() {
					split <- f.leader.Load().Partitions.Split(t.Context(), toPosition("m"), scheduling.MoveWork)
				}()
			}
		}
		require.NoError(t, <-split)
		f.splitAt("m")
		f.powerCycle(0)
		for _, key := range []string{"a", "z"} {
			usage := f.readUsage(key)
			require.Equal(t, [2]int64{1, putCount/2 - 1}, [2]int64{usage.ObjectCount, usage.GarbageRecordCount})
		}
		time.Sleep(2 * celltest.GarbageGracePeriod)
		require.ElementsMatch(t, expectedKeys, f.fetchGarbageKeys())
		f.mergeAt("m")
		f.mergeAt("m")
		require.Nil(t, f.readUsage("z").Partition)
		require.ElementsMatch(t, expectedKeys, f.fetchGarbageKeys())
	})
}

func TestSplitThatACrashInterruptsIsUndone(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		put := f.requireSuccess(f.newKeyedCall(newObjectPut("z"))).GetPutObject()
		f.requireSuccess(f.newKeyedCall(
			&cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: "z", VersionId: put.VersionId}))
		time.Sleep(2 * celltest.GarbageGracePeriod)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		require.NoError(t, f.leader.Load().Partitions.BeginSplit(ctx, toPosition("m")))
		require.Empty(t, f.fetchGarbageKeys())
		f.powerCycle(0)
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"z"}, f.fetchGarbageKeys())
	})
}

func TestRetryGetsItsResultAfterASplitAndAMerge(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		var calls []cell.Call
		var expectedIDs []string
		changes := []func(){func() { f.splitAt("m") }, func() { f.powerCycle(0) }, func() { f.mergeAt("m") }}
		for _, change := range changes {
			for _, key := range []string{"a", "z"} {
				calls = append(calls, f.newKeyedCall(newObjectPut(key)))
				expectedIDs = append(expectedIDs, f.requireSuccess(calls[len(calls)-1]).GetPutObject().VersionId)
			}
			change()
			for i, call := range calls {
				require.Equal(t, expectedIDs[i], f.requireSuccess(call).GetPutObject().VersionId)
			}
		}
		require.Equal(t, len(calls), f.countVersions())
	})
}

func TestQuietDeleteObjectsNumbersTheFailedEntriesOfAPartition(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		f.splitAt("m")
		call := f.newKeyedCall(&cellindexv1.DeleteObjectsRequest{
			Account: account, Bucket: bucket, Quiet: true, PartitionKey: "a",
			Objects: []*cellindexv1.ObjectIdentifier{{Key: "z"}, {Key: "a"}, {Key: "a", VersionId: "invalid"}},
		})
		for range 2 {
			results := f.requireSuccess(call).GetDeleteObjects().Results
			require.Len(t, results, 1)
			require.EqualValues(t, 2, results[0].EntryNumber)
		}
	})
}

func TestRetriedDeleteObjectsAppliesEachEntryOnce(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		request := &cellindexv1.DeleteObjectsRequest{Account: account, Bucket: bucket}
		for _, key := range []string{"z", "a", "m", "f", "t"} {
			request.Objects = append(request.Objects, &cellindexv1.ObjectIdentifier{Key: key})
		}
		call, markerIDs := f.newKeyedCall(request), map[string]string{}
		requireCovered := func(partitionKey, expected string) {
			request.PartitionKey = partitionKey
			response, actual := f.requireSuccess(call).GetDeleteObjects(), ""
			for _, result := range response.Results {
				markerIDs[result.Key] = cmp.Or(markerIDs[result.Key], result.DeleteMarkerVersionId)
				require.Equal(t, markerIDs[result.Key], result.DeleteMarkerVersionId)
				actual += result.Key
			}
			require.Equal(t, expected, response.Covered.GetStart()+"-"+response.Covered.GetEnd()+":"+actual)
		}
		for _, boundary := range []string{"c", "g", "p", "x"} {
			f.splitAt(boundary)
		}
		requireCovered("f", "c-g:f")
		requireCovered("z", "x-:z")
		for _, boundary := range []string{"c", "g", "p", "x"} {
			f.mergeAt(boundary)
		}
		f.powerCycle(0)
		requireCovered("t", "g-x:mt")
		f.splitAt("r")
		requireCovered("m", "g-x:mt")
		requireCovered("a", "-c:a")
		requireCovered("f", "c-g:f")
		requireCovered("", "x-:z")
		f.mergeAt("r")
		require.Equal(t, len(request.Objects), f.countVersions())
	})
}

// splitRegion has a bucket whose keys below "m" are in lower. upper has two partitions, which meet at "t".
type splitRegion struct {
	t            *testing.T
	lower, upper *fixture
	// interceptExchange, if set, precedes each exchange between the cells, which its error fails.
	interceptExchange atomic.Pointer[func(routing.Position, *peerpb.BucketState) error]
	cells             [2]atomic.Pointer[fixture]
	routingMap        atomic.Pointer[routing.Map]
}

func runInSplitRegion(t *testing.T, test func(*testing.T, *splitRegion)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := &splitRegion{t: t}
		r.lower, r.upper = r.startCell(0), r.startCell(1)
		time.Sleep(3 * time.Second) // Neither cell starts with a record.
		r.requireSuccess(&cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket})
		r.upper.splitAt("t")
		test(t, r)
	})
}

// startCell starts an empty cell, as "cell recreate" does.
func (r *splitRegion) startCell(cellIndex int) *fixture {
	bounds := []routing.Position{{}, toPosition("m"), routing.EndPosition}
	started := startFixtureWithOptions(r.t, celltest.Options{
		ID:                  routing.CellID(cellIndex + 1),
		Spans:               []routing.Span{routing.NewSpan(bounds[cellIndex], bounds[cellIndex+1])},
		ExchangeBucketState: r.exchangeBucketState, GetRoutingMap: r.routingMap.Load,
	})
	r.cells[cellIndex].Store(started)
	return started
}

func (r *splitRegion) findCell(key string) *fixture {
	if key < "m" {
		return r.cells[0].Load()
	}
	return r.cells[1].Load()
}

var errUnreachable = errors.New("the cell is unreachable")

func (r *splitRegion) exchangeBucketState(
	ctx context.Context, position routing.Position, sent *peerpb.BucketState,
) (*peerpb.BucketStateResult, error) {
	if intercept := r.interceptExchange.Load(); intercept != nil {
		if err := (*intercept)(position, sent); err != nil {
			return nil, err
		}
	}
	owner := r.findCell(position.ObjectKey)
	if owner == nil {
		return nil, errUnreachable
	}
	return owner.leader.Load().Partitions.ExchangeBucketState(ctx, position, sent.CloneVT())
}

func (r *splitRegion) failExchanges(isFailed func(routing.Position, *peerpb.BucketState) bool) {
	r.interceptExchange.Store(new(func(position routing.Position, sent *peerpb.BucketState) error {
		if isFailed(position, sent) {
			return errUnreachable
		}
		return nil
	}))
}

func (r *splitRegion) requireSuccess(body cellindexv1.RequestBody) *cellindexv1.Response {
	r.t.Helper()
	owner := r.findCell(body.Envelope().RoutedKey())
	return owner.requireSuccess(owner.newKeyedCall(body))
}

func (r *splitRegion) requireFailure(body cellindexv1.RequestBody, expected cellindexv1.Error_Reason) {
	r.t.Helper()
	owner := r.findCell(body.Envelope().RoutedKey())
	owner.requireFailure(owner.newKeyedCall(body), expected)
}

var partitionKeys = []string{"a", "p", "z"}

func newGetBucket(key string) *cellindexv1.GetBucketRequest {
	return &cellindexv1.GetBucketRequest{Account: account, Bucket: bucket, Key: key}
}

func newBucketDeletion() *cellindexv1.DeleteBucketRequest {
	return &cellindexv1.DeleteBucketRequest{Account: account, Bucket: bucket}
}

func newVersioningChange() *cellindexv1.PutBucketVersioningRequest {
	return &cellindexv1.PutBucketVersioningRequest{Account: account, Bucket: bucket, Enabled: true}
}

func (r *splitRegion) requireVersioning(expected cellindexv1.Bucket_Versioning) {
	r.t.Helper()
	first := r.requireSuccess(newGetBucket("")).GetGetBucket().Bucket
	require.Equal(r.t, expected, first.Versioning)
	for _, key := range partitionKeys {
		require.Equal(r.t, first.String(), r.requireSuccess(newGetBucket(key)).GetGetBucket().Bucket.String())
	}
}

func (r *splitRegion) requireWritable() {
	r.t.Helper()
	for _, key := range partitionKeys {
		r.requireSuccess(newObjectPut(key))
	}
}

func TestChangeOfConfigurationIsAcknowledgedOnceEveryPartitionHasIt(t *testing.T) {
	runInSplitRegion(t, func(t *testing.T, r *splitRegion) {
		r.failExchanges(func(target routing.Position, _ *peerpb.BucketState) bool { return target.ObjectKey == "t" })
		change := r.lower.newKeyedCall(newVersioningChange())
		for _, call := range []cell.Call{change, change, r.lower.newKeyedCall(newVersioningChange())} {
			call.ExpiryTime = time.Now().Add(5 * time.Second)
			r.lower.requireFailure(call, cellindexv1.Error_OUTCOME_UNKNOWN)
		}
		mergeErr := r.upper.leader.Load().Partitions.Merge(t.Context(), toPosition("t"))
		require.ErrorIs(t, mergeErr, cellindexv1.Error_UNAVAILABLE)
		r.requireWritable()
		r.interceptExchange.Store(nil)
		r.lower.requireSuccess(change)
		r.requireVersioning(cellindexv1.Bucket_ENABLED)
	})
}

func TestPublicationIsParallelAndOmitsNoPartitionOfAnOutdatedMap(t *testing.T) {
	runInSplitRegion(t, func(t *testing.T, r *splitRegion) {
		// The map lacks the boundaries "m" and "x", and has "u" and "y", which the cell lacks.
		var change routing.Change
		for start, end := range map[string]string{"t": "u", "u": "y"} {
			span := routing.NewSpan(toPosition(start), toPosition(end))
			change.SetRoutes = append(change.SetRoutes, routing.Route{Span: span, Cell: 2, Epoch: 2})
		}
		outdated, err := celltest.NewRoutingMap(t).Apply(change)
		require.NoError(t, err)
		r.routingMap.Store(outdated)
		r.upper.splitAt("x")
		r.upper.splitAt("z")
		const delay = 100 * time.Millisecond
		r.failExchanges(func(routing.Position, *peerpb.BucketState) bool {
			time.Sleep(delay)
			return false
		})
		startTime := time.Now()
		r.requireSuccess(newVersioningChange())
		require.Less(t, time.Since(startTime), 3*delay, "four partitions take two exchanges in sequence")
		r.requireVersioning(cellindexv1.Bucket_ENABLED)
	})
}

func TestChangeOfConfigurationFinishesAfterACrash(t *testing.T) {
	runInSplitRegion(t, func(t *testing.T, r *splitRegion) {
		r.failExchanges(func(routing.Position, *peerpb.BucketState) bool { return true })
		r.requireFailure(newVersioningChange(), cellindexv1.Error_OUTCOME_UNKNOWN)
		r.lower.powerCycle(0)
		r.interceptExchange.Store(nil)
		time.Sleep(2 * time.Second)
		r.requireVersioning(cellindexv1.Bucket_ENABLED)
	})
}

func TestDeleteBucketNeedsEveryPartitionToBeEmpty(t *testing.T) {
	runInSplitRegion(t, func(t *testing.T, r *splitRegion) {
		r.requireSuccess(newObjectPut("z"))
		r.failExchanges(func(_ routing.Position, sent *peerpb.BucketState) bool { return sent.GetIsClosed() })
		refused := r.lower.newKeyedCall(newBucketDeletion())
		r.lower.requireFailure(refused, cellindexv1.Error_BUCKET_NOT_EMPTY)
		r.interceptExchange.Store(nil)
		r.requireSuccess(&cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: "z"})
		r.lower.requireFailure(refused, cellindexv1.Error_BUCKET_NOT_EMPTY)

		r.requireSuccess(&cellindexv1.CreateMultipartUploadRequest{Account: account, Bucket: bucket, Key: "z"})
		r.requireSuccess(newVersioningChange())
		r.requireSuccess(newBucketDeletion())
		for _, key := range partitionKeys {
			r.requireFailure(newObjectPut(key), cellindexv1.Error_NO_SUCH_BUCKET)
		}
		r.requireSuccess(&cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket})
		r.requireVersioning(cellindexv1.Bucket_UNVERSIONED)
		require.Zero(t, r.upper.readUsage("z").UploadCount)
		r.requireWritable()
	})
}

func TestWriteThatPrecedesTheClosingOfItsPartitionRefusesDeleteBucket(t *testing.T) {
	runInSplitRegion(t, func(t *testing.T, r *splitRegion) {
		closedPut, openPut := r.upper.newKeyedCall(newObjectPut("p")), r.upper.newKeyedCall(newObjectPut("z"))
		reasons := make(chan [2]cellindexv1.Error_Reason, 1)
		r.failExchanges(func(position routing.Position, sent *peerpb.BucketState) bool {
			if sent.GetIsClosed() && position.ObjectKey == "t" {
				reasons <- [2]cellindexv1.Error_Reason{
					r.upper.Do(closedPut).Error.GetReason(), r.upper.Do(openPut).Error.GetReason(),
				}
			}
			return false
		})
		r.requireFailure(newBucketDeletion(), cellindexv1.Error_BUCKET_NOT_EMPTY)
		require.Equal(t, [2]cellindexv1.Error_Reason{cellindexv1.Error_UNAVAILABLE}, <-reasons)
		r.upper.requireSuccess(closedPut)
		r.requireWritable()
	})
}

func TestDeleteBucketRollsBackIfAPartitionFailsInItsFirstPhase(t *testing.T) {
	runInSplitRegion(t, func(t *testing.T, r *splitRegion) {
		r.upper.splitAt("x")
		var hasFailed atomic.Bool
		r.failExchanges(func(position routing.Position, sent *peerpb.BucketState) bool {
			if sent.GetIsClosed() && position.ObjectKey == "x" {
				hasFailed.Store(true)
			}
			// No later publication reaches the closed partitions, which must ask.
			return hasFailed.Load() && position.ObjectKey != ""
		})
		r.requireFailure(newBucketDeletion(), cellindexv1.Error_UNAVAILABLE)
		time.Sleep(2 * time.Second)
		r.requireWritable()
	})
}

func TestDeleteBucketRollsBackAfterACrashInItsFirstPhase(t *testing.T) {
	runInSplitRegion(t, func(t *testing.T, r *splitRegion) {
		r.failExchanges(func(position routing.Position, sent *peerpb.BucketState) bool {
			return sent.GetIsClosed() && position.ObjectKey == "t"
		})
		result := celltest.Submit(r.lower.FindLeader(), r.lower.newKeyedCall(newBucketDeletion()))
		time.Sleep(time.Second)
		r.lower.powerCycle(0)
		require.NotNil(t, (<-result).Error)
		r.interceptExchange.Store(nil)
		time.Sleep(5 * time.Second)
		r.requireWritable()
	})
}

func TestRecoveredClosedStateDoesNotReplaceALaterOne(t *testing.T) {
	runInSplitRegion(t, func(t *testing.T, r *splitRegion) {
		r.failExchanges(func(_ routing.Position, sent *peerpb.BucketState) bool { return sent.GetIsClosed() })
		result := celltest.Submit(r.lower.FindLeader(), r.lower.newKeyedCall(newBucketDeletion()))
		time.Sleep(time.Second)
		effects := r.lower.planRecovery(ownership.Evidence{})
		require.NotNil(t, (<-result).Error)
		r.requireSuccess(newVersioningChange())

		r.failExchanges(func(routing.Position, *peerpb.BucketState) bool { return true })
		crashNodes(r.lower)
		r.cells[0].Store(startIncarnation(t, celltest.Options{
			ID: 1, ExtraEffects: effects, ExchangeBucketState: r.exchangeBucketState, GetRoutingMap: r.routingMap.Load,
		}))
		time.Sleep(10 * time.Second)
		r.interceptExchange.Store(nil)
		time.Sleep(2 * time.Second)
		r.requireVersioning(cellindexv1.Bucket_ENABLED)
	})
}

func TestPartitionWithoutARecordWaitsForTheStateOfItsBucket(t *testing.T) {
	for cellIndex, key := range []string{"a", "z"} {
		t.Run(key, func(t *testing.T) {
			runInSplitRegion(t, func(t *testing.T, r *splitRegion) {
				r.requireSuccess(newVersioningChange())
				r.failExchanges(func(routing.Position, *peerpb.BucketState) bool { return true })
				crashNodes(r.findCell(key))
				r.startCell(cellIndex)
				time.Sleep(10 * time.Second)
				r.requireFailure(newGetBucket(key), cellindexv1.Error_UNAVAILABLE)
				r.requireFailure(newObjectPut(key), cellindexv1.Error_UNAVAILABLE)
				r.interceptExchange.Store(nil)
				time.Sleep(2 * time.Second)
				r.requireVersioning(cellindexv1.Bucket_ENABLED)
				r.requireWritable()
			})
		})
	}
}

func crashNodes(f *fixture) {
	for _, node := range f.Nodes() {
		node.Crash()
	}
}

func TestClientWithoutPartitionSupportIsRefusedOnASplitBucket(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		newListing := func() cell.Call {
			call := f.newKeyedCall(&cellindexv1.ListObjectsRequest{Account: account, Bucket: bucket})
			call.LacksPartitionSupport = true
			return call
		}
		f.splitAt("m")
		f.requireFailure(newListing(), cellindexv1.Error_NOT_IMPLEMENTED)
		f.mergeAt("m")
		f.requireSuccess(newListing())
	})
}
