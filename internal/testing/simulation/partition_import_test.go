package simulation

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/rpc/bulkcall"
)

// reimportedKeyCount takes several batches of reimportBatchSize in each partition.
const reimportedKeyCount, reimportBatchSize = 100, 512

var errImportInterrupted = cellindexv1.NewError(cellindexv1.Error_PRECONDITION_FAILED, "the command is interrupted")

// reimporter repeatedly imports, checks and empties one bucket whose partitions keep changing.
type reimporter struct {
	*tenant
	bucket *bucketHistory
	// splitImportCount counts the imports that have filled several partitions.
	splitImportCount atomic.Int64
}

// importVersions repeats an import until it is complete, or until report interrupts it.
func (r *reimporter) importVersions(ctx context.Context, versions versionList, report func() error) error {
	var isSplit atomic.Bool
	selectRange := func(keys *cellindexv1.KeyRange) iter.Seq2[*cellindexv1.ObjectVersion, error] {
		isSplit.Store(keys != nil)
		return func(yield func(*cellindexv1.ObjectVersion, error) bool) {
			for i := 0; i < len(versions) && (!keys.Contains(versions[i].Key) || yield(versions[i], nil)); i++ {
				time.Sleep(5 * time.Millisecond) // A slow source lets faults occur between batches.
			}
		}
	}
	source := bulkcall.Source{
		Account: account, Bucket: r.bucket.name, ID: r.allocateID(), Versions: selectRange(nil),
		Options: &cellindexv1.ImportOptions{
			ConfirmedVersionCount: new(int64(len(versions))), AcceptUnverifiedLocations: true,
		},
	}
	err := retryCall(ctx, func() error {
		err := r.bulk.ImportPartitions(ctx, source, selectRange, func(result *cellindexv1.ImportResult) error {
			if result.Error != nil {
				return result.Error
			}
			return report()
		})
		if errors.Is(err, cellindexv1.Error_NOT_IMPLEMENTED) {
			return cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, "the bucket was split before its first batch")
		}
		return err
	})
	if err == nil && isSplit.Load() {
		r.splitImportCount.Add(1)
	}
	return err
}

func (r *reimporter) runCycle(ctx context.Context) error {
	versions := make(versionList, reimportedKeyCount)
	for i := range versions {
		id := r.allocateID()
		versions[i] = &cellindexv1.ObjectVersion{
			Key: formatKey(i), VersionId: "null", Size: 1, Etag: id, Location: []byte(id),
			LastModifiedMs: time.Now().UnixMilli(), WriteId: int64(i + 1), IsLatest: new(true),
		}
	}
	if r.random.IntN(3) == 0 {
		if err := r.cancelImport(ctx, versions); err != nil {
			return fmt.Errorf("cancel an import: %w", err)
		}
	}
	if err := r.importVersions(ctx, versions, func() error { return nil }); err != nil {
		return fmt.Errorf("import: %w", err)
	}
	r.bucket.feed.mayLoseChanges = true
	if err := r.recordState(ctx, r.bucket, versions); err != nil {
		return fmt.Errorf("after the import: %w", err)
	}
	_, err := r.deleteAllVersions(ctx, r.bucket)
	return err
}

// cancelImport requires that the empty bucket returns after the first batch of an import.
func (r *reimporter) cancelImport(ctx context.Context, versions versionList) error {
	err := r.importVersions(ctx, versions, func() error { return errImportInterrupted })
	if !errors.Is(err, cellindexv1.Error_PRECONDITION_FAILED) {
		return fmt.Errorf("the result is %w, expected %w", err, errImportInterrupted)
	}
	err = retryCall(ctx, func() error {
		_, err := r.bulk.CancelImport(ctx, &cellindexv1.CancelImportRequest{Account: account, Bucket: r.bucket.name})
		return err
	})
	return errors.Join(err, r.recordState(ctx, r.bucket, nil))
}

func TestImportsOfASplitBucketAreExactUnderRandomFaults(t *testing.T) {
	runSeeds(t, regionShapes, func(t *testing.T, region *Region) {
		random := rand.New(rand.NewPCG(region.Random.Uint64(), 0))
		r := &reimporter{
			tenant: &tenant{name: frontEndHost, region: region, random: random},
			bucket: &bucketHistory{name: "reimported"},
		}
		region.enableChangeFeedsByDefault()
		r.connectClients()
		r.bulk.BatchSize = reimportBatchSize
		require.NoError(t, r.executeMutation(t.Context(),
			&cellindexv1.CreateBucketRequest{Account: account, Bucket: r.bucket.name, RequestId: r.allocateID()}))
		i := newInjector(region, []string{account + "/" + r.bucket.name})
		for _, boundary := range []string{formatKey(30), formatKey(60)} {
			_, err := cellindexv1.NewAdminServiceClient(region.ConnectToControl()).StartOperation(t.Context(),
				&cellindexv1.StartOperationRequest{
					Id: r.allocateID(), Kind: cellindexv1.Operation_SPLIT_BUCKET,
					Account: account, Bucket: r.bucket.name, Boundary: boundary,
				})
			require.NoError(t, err)
			i.waitForOperations()
		}
		require.NoError(t, r.runCycle(t.Context()))
		require.EqualValues(t, 1, r.splitImportCount.Load())
		chooseKey := func(random *rand.Rand) string { return formatKey(random.IntN(reimportedKeyCount)) }
		stopChanges := i.repartitionBuckets(map[string]keyChooser{account + "/" + r.bucket.name: chooseKey})
		var ctx context.Context
		ctx, r.cancel = context.WithCancel(t.Context())
		t.Cleanup(r.stopAndWait)
		r.writer.Go(func() {
			for !r.isStopping.Load() && concurrent.Sleep(ctx, time.Second) {
				if err := r.runCycle(ctx); err != nil {
					t.Error(err)
					return
				}
			}
		})
		i.injectFaults(stepCount)
		stopChanges()
		i.waitForOperations()
		r.stopAndWait()
		t.Logf("%d imports have filled several partitions", r.splitImportCount.Load())
		region.ScrubCells()
		region.RequireEqualReplicas()
	})
}
