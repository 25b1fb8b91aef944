package simulation

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxRandomPartitionCount is the number of partitions at which a bucket is only merged.
const maxRandomPartitionCount = 5

// keyChooser returns a key that a test uses in some bucket.
type keyChooser func(*rand.Rand) string

// repartitionBuckets keeps splitting, merging and moving the partitions of buckets, which are ACCOUNT/BUCKET.
func (i *injector) repartitionBuckets(buckets map[string]keyChooser) (stop func()) {
	ctx, cancel := context.WithCancel(i.t.Context())
	var loops sync.WaitGroup
	var connections []*grpc.ClientConn
	for _, machine := range i.Machines {
		connections = append(connections, i.Connect(machine))
	}
	for _, name := range slices.Sorted(maps.Keys(buckets)) {
		account, bucket, _ := strings.Cut(name, "/")
		chooseKey, random := buckets[name], rand.New(rand.NewPCG(i.Random.Uint64(), 0))
		loops.Go(func() {
			// Only the leader of the control cell accepts a request.
			for index := 0; concurrent.Sleep(ctx, pollInterval); index++ {
				attempt, cancel := context.WithTimeout(ctx, time.Second)
				node := connections[index%len(connections)]
				repartitionBucket(attempt, node, account, bucket, chooseKey(random), random)
				cancel()
			}
		})
	}
	return func() {
		cancel()
		loops.Wait()
	}
}

func repartitionBucket(ctx context.Context, node *grpc.ClientConn, account, bucket, key string, random *rand.Rand) {
	update, err := cellindexv1.NewRoutingServiceClient(node).GetRoutingMap(ctx, &cellindexv1.GetRoutingMapRequest{})
	if err != nil || update.Full == nil {
		return
	}
	routingMap := routing.MustParseMap(update.Full)
	partitions := routingMap.ListPartitions(routingMap.Hasher().Key(account, bucket))
	request := &cellindexv1.StartOperationRequest{
		Id: fmt.Sprintf("%x", random.Uint64()), Kind: cellindexv1.Operation_SPLIT_BUCKET,
		Account: account, Bucket: bucket, Boundary: key,
	}
	if index := 1 + random.IntN(maxRandomPartitionCount-1); index < len(partitions) {
		request.Kind, request.Boundary = cellindexv1.Operation_MERGE_BUCKET, partitions[index].Span.StartKey
	}
	if random.IntN(5) == 0 {
		_, _ = cellindexv1.NewMoveServiceClient(node).MoveBucket(ctx,
			&cellindexv1.MoveBucketRequest{Account: account, Bucket: bucket, Key: &key})
		return
	}
	_, _ = cellindexv1.NewAdminServiceClient(node).StartOperation(ctx, request)
}

const lifecycleName = "lifecycle"

var lifecycleKeys = []string{"a", "g", "p", "z"}

// bucketLifecycle repeatedly creates, fills, empties and deletes a bucket, and requires each acknowledged
// change of the bucket in every partition.
type bucketLifecycle struct {
	t      *testing.T
	client *client.Client
}

// send repeats a request until it has an answer, and requires the reason of its error.
func (l bucketLifecycle) send(body cellindexv1.RequestBody, expected cellindexv1.Error_Reason) *cellindexv1.Response {
	request := body.Envelope()
	if request.IsMutation() {
		request.SetRequestID(client.NewRequestID())
	}
	for {
		response, err := sendWholeRequest(l.t.Context(), l.client, request)
		failure := cellindexv1.AsError(err)
		if err == nil || failure.Outcome == cellindexv1.Error_REJECTED ||
			!concurrent.Sleep(l.t.Context(), pollInterval) {
			assert.Equal(l.t, expected, failure.GetReason(), "%v: %v", request, err)
			return response
		}
	}
}

func (l bucketLifecycle) runCycle(keptKey string) {
	const name, success = lifecycleName, cellindexv1.Error_REASON_UNSPECIFIED
	l.send(&cellindexv1.PutBucketVersioningRequest{Account: name, Bucket: name, Enabled: true}, success)
	deletion := &cellindexv1.DeleteObjectsRequest{Account: name, Bucket: name}
	var kept *cellindexv1.DeleteObjectRequest
	for _, key := range lifecycleKeys {
		put := l.send(&cellindexv1.PutObjectRequest{Account: name, Bucket: name, Key: key, Etag: key}, success)
		versionID := put.GetPutObject().GetVersionId()
		assert.NotContains(l.t, []string{"", "null"}, versionID, "the version ID of key %q", key)
		if key == keptKey {
			kept = &cellindexv1.DeleteObjectRequest{Account: name, Bucket: name, Key: key, VersionId: versionID}
		} else {
			deletion.Objects = append(deletion.Objects, &cellindexv1.ObjectIdentifier{Key: key, VersionId: versionID})
		}
	}
	usage := l.send(&cellindexv1.GetBucketUsageRequest{Account: name, Bucket: name}, success).GetGetBucketUsage()
	assert.EqualValues(l.t, len(lifecycleKeys), usage.GetObjectCount())
	assert.Len(l.t, l.send(deletion, success).GetDeleteObjects().GetResults(), len(deletion.Objects))
	listing := l.send(&cellindexv1.ListObjectsRequest{Account: name, Bucket: name}, success).GetListObjects()
	if assert.Len(l.t, listing.GetObjects(), 1) {
		assert.Equal(l.t, keptKey, listing.Objects[0].Key)
	}
	l.send(&cellindexv1.DeleteBucketRequest{Account: name, Bucket: name}, cellindexv1.Error_BUCKET_NOT_EMPTY)
	l.send(kept, success)
	l.send(&cellindexv1.DeleteBucketRequest{Account: name, Bucket: name}, success)
	for _, key := range lifecycleKeys {
		l.send(&cellindexv1.PutObjectRequest{Account: name, Bucket: name, Key: key, Etag: key},
			cellindexv1.Error_NO_SUCH_BUCKET)
	}
	l.send(&cellindexv1.CreateBucketRequest{Account: name, Bucket: name}, success)
}

// startBucketLifecycle returns a function that waits for the end of the current cycle.
func startBucketLifecycle(t *testing.T, region *Region) (finish func()) {
	lifecycle := bucketLifecycle{t, region.NewClient(frontEndHost)}
	lifecycle.send(&cellindexv1.CreateBucketRequest{Account: lifecycleName, Bucket: lifecycleName}, 0)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for cycle := 0; concurrent.Sleep(ctx, pollInterval) && !t.Failed(); cycle++ {
			lifecycle.runCycle(lifecycleKeys[cycle%len(lifecycleKeys)])
		}
	}()
	t.Cleanup(func() { <-done })
	return func() {
		cancel()
		select {
		case <-done:
		case <-time.After(RecoveryTimeout):
			require.Fail(t, "a call on the bucket has no answer after the faults have ended")
		}
	}
}

// startRepartitionedLoad returns a load whose buckets, and that of a bucketLifecycle, keep changing their partitions.
func startRepartitionedLoad(t *testing.T, region *Region) (load *Load, i *injector, stop func()) {
	load = region.StartLoad(region.DataMachines()...)
	finishLifecycle := startBucketLifecycle(t, region)
	buckets := map[string]keyChooser{
		lifecycleName + "/" + lifecycleName: func(random *rand.Rand) string {
			return chooseRandomElement(random, lifecycleKeys)
		},
	}
	for _, name := range load.Buckets() {
		buckets[name] = func(random *rand.Rand) string { return load.ChooseKey(name, random) }
	}
	i = newInjector(region, load.Buckets())
	stopChanges := i.repartitionBuckets(buckets)
	return load, i, func() {
		stopChanges()
		i.waitForOperations()
		finishLifecycle()
	}
}

func (r *Region) countSucceededOperations(kind cellindexv1.Operation_Kind) (count int) {
	listed, err := cellindexv1.NewAdminServiceClient(r.ConnectToControl()).ListOperations(r.t.Context(),
		&cellindexv1.ListOperationsRequest{})
	require.NoError(r.t, err)
	for _, operation := range listed.Operations {
		if operation.Kind == kind && operation.State == cellindexv1.Operation_SUCCEEDED {
			count++
		}
	}
	return count
}

func TestSplitsAndMergesFailNoCall(t *testing.T) {
	t.Parallel()
	Run(t, Config{NodeCount: 4, CellCount: 3}, func(t *testing.T, region *Region) {
		load, _, stop := startRepartitionedLoad(t, region)
		time.Sleep(12 * time.Second)
		stop()
		requireNoFailedCall(t, load)
		require.Positive(t, region.countSucceededOperations(cellindexv1.Operation_SPLIT_BUCKET))
		require.Positive(t, region.countSucceededOperations(cellindexv1.Operation_MERGE_BUCKET))
	})
}
