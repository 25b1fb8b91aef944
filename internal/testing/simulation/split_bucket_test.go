package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

// splitBucket is the bulk bucket of a region, and its operator.
type splitBucket struct {
	*injector
}

func newSplitBucket(region *Region) splitBucket {
	return splitBucket{newInjector(region, nil)}
}

func (b splitBucket) connectToAdmin() cellindexv1.AdminServiceClient {
	return cellindexv1.NewAdminServiceClient(b.ConnectToControl())
}

func (b splitBucket) startOperation(kind cellindexv1.Operation_Kind, boundary string) error {
	_, err := b.connectToAdmin().StartOperation(b.t.Context(), &cellindexv1.StartOperationRequest{
		Id: fmt.Sprint(b.Random.Uint64()), Kind: kind, Account: bulkName, Bucket: bulkName, Boundary: boundary,
	})
	return err
}

func (b splitBucket) runOperation(kind cellindexv1.Operation_Kind, boundary string) {
	require.NoError(b.t, b.startOperation(kind, boundary))
	b.waitForOperations()
}

func (b splitBucket) updateAutomation(request *cellindexv1.Automation) {
	_, err := b.connectToAdmin().UpdateAutomation(b.t.Context(), request)
	require.NoError(b.t, err)
}

func (b splitBucket) listPartitions() []routing.Route {
	require.NoError(b.t, b.writer.client.RefreshMap(b.t.Context()))
	routingMap := routing.MustParseMap(b.writer.client.Map())
	return routingMap.ListPartitions(routingMap.Hasher().Key(bulkName, bulkName))
}

func putKey(ctx context.Context, writer *client.Client, key string) error {
	_, err := writer.PutObject(ctx,
		&cellindexv1.PutObjectRequest{Account: bulkName, Bucket: bulkName, Key: key, Etag: key})
	return err
}

// startWrites puts 200 keys per second, and fails the test if any call fails.
func (b splitBucket) startWrites(getKey func(index int) string) (stop func()) {
	var mutex sync.Mutex
	return b.startCalls(func(index int) {
		mutex.Lock()
		key := getKey(index)
		mutex.Unlock()
		assert.NoError(b.t, putKey(b.t.Context(), b.writer.client, key))
	})
}

// startCalls runs call 200 times per second, each time on a new goroutine.
func (b splitBucket) startCalls(call func(index int)) (stop func()) {
	ctx, cancel := context.WithCancel(b.t.Context())
	var writers sync.WaitGroup
	writers.Go(func() {
		for index := 0; concurrent.Sleep(ctx, 5*time.Millisecond); index++ {
			writers.Go(func() { call(index) })
		}
	})
	return func() {
		cancel()
		writers.Wait()
	}
}

// waitForProblem returns the message of the problem that names the bucket.
func (b splitBucket) waitForProblem() (message string) {
	b.WaitUntil("the bucket is reported", func(status *cellindexv1.RegionStatus) bool {
		for _, problem := range status.Problems {
			if problem.Code == "bucket_exceeds_cell" && problem.Subject == bulkName+"/"+bulkName {
				message = problem.Message
			}
		}
		return message != ""
	})
	return message
}

func TestBucketAboveTheRecordLimitIsReportedAndThenSplit(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 5}, func(t *testing.T, region *Region) {
		const objectCount, recordLimit = 700, 200
		b := newSplitBucket(region)
		b.updateAutomation(&cellindexv1.Automation{MaxCellRecordCount: recordLimit, SplitsBuckets: new(false)})
		for index := range objectCount {
			require.NoError(t, putKey(t.Context(), b.writer.client, formatKey(index)))
		}
		require.Contains(t, b.waitForProblem(), "limit of records, and automatic splits are off")
		require.Len(t, b.listPartitions(), 1)

		b.updateAutomation(&cellindexv1.Automation{SplitsBuckets: new(true)})
		region.WaitUntil("every cell is within its limit", func(status *cellindexv1.RegionStatus) bool {
			isAboveLimit := func(cell *cellindexv1.CellStatus) bool { return cell.ObjectCount > recordLimit }
			return len(status.Problems) == 0 && !slices.ContainsFunc(status.Cells, isAboveLimit) &&
				len(b.listPartitions()) >= 4
		})
		time.Sleep(20 * time.Second)
		require.Len(t, b.listPartitions(), 4)
		usage, err := b.writer.client.GetBucketUsage(t.Context(),
			&cellindexv1.GetBucketUsageRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err)
		require.EqualValues(t, objectCount, usage.ObjectCount)
	})
}

func TestBusyBucketIsSplitOnlyWhereItsLoadDivides(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 3}, func(t *testing.T, region *Region) {
		b := newSplitBucket(region)
		b.updateAutomation(&cellindexv1.Automation{MaxCellCallsPerSecond: 160})
		stop := b.startWrites(func(index int) string { return fmt.Sprintf("a-%06d", index) })
		require.Contains(t, b.waitForProblem(), "no boundary divides it")
		stop()
		require.Len(t, b.listPartitions(), 1)

		// All stored keys precede the busy ones.
		random := rand.New(rand.NewPCG(1, 1))
		defer b.startWrites(func(int) string { return fmt.Sprint("z-", random.IntN(10)) })()
		region.WaitUntil("the bucket is split", func(*cellindexv1.RegionStatus) bool {
			return len(b.listPartitions()) > 1
		})
		require.Regexp(t, "^z-[3-7]$", b.listPartitions()[1].Span.StartKey)
	})
}

func TestBusyBucketIsDividedBetweenSeveralCellsInOneOperation(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 3}, func(t *testing.T, region *Region) {
		b := newSplitBucket(region)
		b.updateAutomation(&cellindexv1.Automation{MaxCellCallsPerSecond: 25})
		stop := b.startWrites(func(index int) string { return fmt.Sprint("k-", index%9) })
		region.WaitUntil("a split has ended", func(*cellindexv1.RegionStatus) bool {
			return region.countSucceededOperations(cellindexv1.Operation_SPLIT_BUCKET) > 0
		})
		stop()
		cells := map[routing.CellID]bool{}
		for _, partition := range b.listPartitions() {
			cells[partition.Cell] = true
		}
		require.Len(t, cells, 3)
		require.Equal(t, 1, region.countSucceededOperations(cellindexv1.Operation_SPLIT_BUCKET))
		usage, err := b.writer.client.GetBucketUsage(t.Context(),
			&cellindexv1.GetBucketUsageRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err)
		require.EqualValues(t, 9, usage.ObjectCount)
	})
}

func TestAscendingBucketIsCutAtItsTail(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		const storedCount = 1000
		b := newSplitBucket(region)
		b.updateAutomation(&cellindexv1.Automation{MaxCellRecordCount: storedCount * 5 / 4})
		var writers sync.WaitGroup
		for index := range storedCount {
			writers.Go(func() { assert.NoError(t, putKey(t.Context(), b.writer.client, fmt.Sprintf("a-%06d", index))) })
		}
		writers.Wait()
		// These ascend as well, but add no record.
		defer b.startCalls(func(index int) {
			_, err := b.writer.client.DeleteObject(t.Context(), &cellindexv1.DeleteObjectRequest{
				Account: bulkName, Bucket: bulkName, Key: fmt.Sprintf("b-%06d", index),
			})
			assert.NoError(t, err)
		})()
		region.WaitUntil("the bucket is split", func(*cellindexv1.RegionStatus) bool {
			return len(b.listPartitions()) > 1
		})
		require.Regexp(t, "^b-", b.listPartitions()[1].Span.StartKey)
	})
}

func TestLostPartitionFailsOnlyItsOwnKeys(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		b := newSplitBucket(region)
		require.NoError(t, putKey(t.Context(), b.writer.client, "a"))
		b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		PowerOff(slices.Concat(region.WaitForVoters(b.listPartitions()[0].Cell), region.ControlMachines())...)

		newClient := region.NewClient("new-client")
		require.NoError(t, putKey(t.Context(), newClient, "z"))
		require.Error(t, putKey(t.Context(), newClient, "a"))
		listing := &cellindexv1.ListObjectsRequest{Account: bulkName, Bucket: bulkName}
		_, err := newClient.ListObjects(t.Context(), listing)
		require.Error(t, err)
		listing.StartAfter = "m"
		page, err := newClient.ListObjects(t.Context(), listing)
		require.NoError(t, err)
		require.Len(t, page.Objects, 1)
	})
}

func TestInvalidSplitsAndMergesAreRefused(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		const split, merge = cellindexv1.Operation_SPLIT_BUCKET, cellindexv1.Operation_MERGE_BUCKET
		b := newSplitBucket(region)
		require.ErrorContains(t, b.startOperation(split, ""), "fewer than two keys")
		require.ErrorContains(t, b.startOperation(split, string(make([]byte, 1025))), "expected at most 1024")
		require.ErrorContains(t, b.startOperation(merge, "m"), `has no boundary "m"`)
		require.NoError(t, b.startOperation(split, "m"))
		require.ErrorContains(t, b.startOperation(split, "n"), "must finish first")
		b.waitForOperations()
		_, err := cellindexv1.NewMoveServiceClient(region.ConnectToControl()).MoveBucket(t.Context(),
			&cellindexv1.MoveBucketRequest{Account: bulkName, Bucket: bulkName})
		require.ErrorContains(t, err, "select one of its partitions")
	})
}
