package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/rpc/bulkcall"
)

const (
	bucketsPerTenant = 3
	// importedKeyCount makes an import take several batches, and a restore several log entries.
	importedKeyCount = 300
	importBatchSize  = 8 << 10
	writeInterval    = 200 * time.Millisecond
)

// tenant is the only writer of its buckets, and waits for the outcome of each write, import
// and restore. It therefore knows exactly what any restore must yield.
type tenant struct {
	name   string
	region *Region
	store  *backupStore
	random *rand.Rand
	client *client.Client
	bulk   *bulkcall.Client

	buckets      []*bucketHistory
	lastID       int
	restoreCount int

	isStopping         atomic.Bool
	cancel             context.CancelFunc
	writer, collectors sync.WaitGroup
}

func startTenant(region *Region, store *backupStore, host string, restoresBuckets bool) *tenant {
	t := &tenant{name: host, region: region, store: store, random: rand.New(rand.NewPCG(region.Random.Uint64(), 0))}
	t.connectClients()
	ctx, cancel := context.WithCancel(region.t.Context())
	t.cancel = cancel
	t.writer.Go(func() {
		for !t.isStopping.Load() && concurrent.Sleep(ctx, writeInterval) {
			if err := t.runStep(ctx, restoresBuckets); err != nil && region.t.Context().Err() == nil {
				region.logger.Error("TENANT fails", "error", err)
				region.t.Errorf("%s: %v", t.name, err)
				return
			}
		}
	})
	region.t.Cleanup(t.stopAndWait)
	return t
}

func (t *tenant) connectClients() {
	endpoint := t.region.newEndpoint(t.name)
	t.client = t.region.connectClient(endpoint, client.Config{Endpoints: t.region.listAddresses()})
	t.bulk = bulkcall.NewClient(t.client, t.region.newPool(endpoint))
	t.bulk.BatchSize = importBatchSize
}

func (t *tenant) formatBucketName(index int) string { return fmt.Sprint(t.name, "-bucket-", index) }

func (t *tenant) allocateID() string {
	t.lastID++
	return fmt.Sprint(t.name, "-", t.lastID)
}

// stopAndWait gives the current step RecoveryTimeout to end.
func (t *tenant) stopAndWait() {
	t.isStopping.Store(true)
	defer time.AfterFunc(RecoveryTimeout, t.cancel).Stop()
	t.writer.Wait()
	t.cancel()
	t.collectors.Wait()
}

func (t *tenant) runStep(ctx context.Context, restoresBuckets bool) error {
	switch choice := t.random.IntN(16); {
	case len(t.buckets) == 0 || (choice == 0 && len(t.buckets) < bucketsPerTenant):
		return t.importBucket(ctx)
	case choice < 3 && restoresBuckets:
		return t.restoreBucket(ctx, chooseRandomElement(t.random, t.buckets))
	default:
		return t.mutateBucket(ctx, chooseRandomElement(t.random, t.buckets))
	}
}

// retryCall repeats an idempotent call until it succeeds or is rejected.
func retryCall(ctx context.Context, call func() error) error {
	for {
		err := call()
		if err == nil || cellindexv1.AsError(err).Outcome == cellindexv1.Error_REJECTED ||
			!concurrent.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

func (t *tenant) readState(ctx context.Context, bucket *bucketHistory) (state bucketState, _ error) {
	err := retryCall(ctx, func() error {
		state = bucketState{time: time.Now()}
		request := &cellindexv1.ExportBucketRequest{Account: account, Bucket: bucket.name}
		return t.bulk.Export(ctx, request, func(page *cellindexv1.ExportBucketResponse) error {
			state.versions = append(state.versions, page.Versions...)
			return nil
		})
	})
	for _, version := range state.versions {
		version.BucketVersioning, version.BucketVersionCount = 0, nil
	}
	return state, err
}

// recordState fails unless the bucket equals expected in all keys except changedKeys.
func (t *tenant) recordState(
	ctx context.Context, bucket *bucketHistory, expected versionList, changedKeys ...string,
) error {
	actual, err := t.readState(ctx, bucket)
	if err != nil {
		return fmt.Errorf("export: %w", err)
	}
	bucket.states = append(bucket.states, actual)
	return errors.Join(t.compareFeed(ctx, bucket, actual.versions),
		compareVersions(expected.omitKeys(changedKeys...), actual.versions.omitKeys(changedKeys...)))
}

func (t *tenant) importBucket(ctx context.Context) error {
	bucket := &bucketHistory{name: t.formatBucketName(len(t.buckets)), deliveryTimes: map[string]time.Time{}}
	versions := make(versionList, importedKeyCount)
	for i := range versions {
		id := t.allocateID()
		versions[i] = &cellindexv1.ObjectVersion{
			Key: formatKey(i), VersionId: "null", Size: 1, Etag: id, Location: []byte(id),
			LastModifiedMs: time.Now().UnixMilli(), WriteId: int64(i + 1), IsLatest: new(true),
		}
	}
	source := bulkcall.Source{Account: account, Bucket: bucket.name, ID: t.allocateID()}
	source.Options = &cellindexv1.ImportOptions{
		ConfirmedVersionCount: new(int64(len(versions))), AcceptUnverifiedLocations: true,
	}
	source.Versioning = cellindexv1.Bucket_Versioning(t.random.IntN(len(cellindexv1.Bucket_Versioning_name)))
	source.Versions = func(yield func(*cellindexv1.ObjectVersion, error) bool) {
		for i := 0; i < len(versions) && yield(versions[i], nil); i++ {
			time.Sleep(2 * time.Millisecond) // A slow source lets faults occur between batches.
		}
	}
	var lastResult *cellindexv1.ImportResult
	err := retryCall(ctx, func() error {
		return t.bulk.Import(
			ctx,
			slices.Values([]bulkcall.Source{source}),
			func(result *cellindexv1.ImportResult) error {
				lastResult = result
				return nil
			},
		)
	})
	if err := errors.Join(err, t.recordState(ctx, bucket, versions)); err != nil {
		return fmt.Errorf("import %s with the result {%v}: %w", bucket.name, lastResult, err)
	}
	t.buckets = append(t.buckets, bucket)
	t.collectors.Go(func() {
		for concurrent.Sleep(ctx, time.Second) {
			bucket.collectGarbage(ctx, t.client)
		}
	})
	return nil
}

func (t *tenant) restoreBucket(ctx context.Context, bucket *bucketHistory) error {
	target := chooseRandomElement(t.random, bucket.listStatesSince(time.Now().Add(-restoreWindow*3/4)))
	request := &cellindexv1.RestoreBucketRequest{
		Account: account, Bucket: bucket.name, Time: timestamppb.New(target.time),
	}
	t.region.logger.Info("TENANT restores", "bucket", bucket.name, "target_time", target.time)
	err := t.requestRestore(ctx, request)
	if errors.Is(err, errWindowPassed) {
		// An earlier attempt may have left a mix of both states.
		mixed, err := t.readState(ctx, bucket)
		bucket.states = append(bucket.states, mixed)
		return err
	}
	if err == nil {
		err = t.recordState(ctx, bucket, target.versions)
	}
	if err == nil {
		t.restoreCount++
		err = t.repeatFinishedRestore(ctx, bucket, request)
	}
	if err != nil {
		return fmt.Errorf("restore %s to %v: %w", bucket.name, target.time, err)
	}
	return nil
}

// repeatFinishedRestore sends request as a network would that has delayed it beyond a later write.
func (t *tenant) repeatFinishedRestore(
	ctx context.Context, bucket *bucketHistory, request *cellindexv1.RestoreBucketRequest,
) error {
	if err := errors.Join(t.mutateBucket(ctx, bucket), t.requestRestore(ctx, request)); err != nil {
		return err
	}
	if err := t.recordState(ctx, bucket, bucket.getLatestState().versions); err != nil {
		return fmt.Errorf("after a repetition of the request: %w", err)
	}
	return nil
}

var errWindowPassed = errors.New("faults have delayed the restore beyond the restore window")

// requestRestore repeats request until it succeeds. Only an outage of the store justifies a refusal.
func (t *tenant) requestRestore(ctx context.Context, request *cellindexv1.RestoreBucketRequest) error {
	for {
		startTime := time.Now()
		err := t.sendRestoreRequest(ctx, request)
		if err == nil {
			return nil
		}
		if strings.Contains(err.Error(), "restore window") && time.Since(request.Time.AsTime()) > restoreWindow {
			return errWindowPassed
		}
		isRefused := strings.Contains(err.Error(), backup.ErrNotRestorable.Error())
		isBehind := strings.Contains(err.Error(), "lacks the log after") && t.store.hadOutageSince(startTime)
		if (isRefused && !isBehind) || !concurrent.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

func (t *tenant) sendRestoreRequest(ctx context.Context, request *cellindexv1.RestoreBucketRequest) error {
	service := cellindexv1.NewBackupServiceClient(t.region.Connect(chooseRandomElement(t.random, t.region.Machines)))
	request.Interrupted = request.RestoreId != 0
	if request.RestoreId == 0 {
		allocated, err := service.AllocateRestoreID(ctx,
			&cellindexv1.AllocateRestoreIDRequest{Account: request.Account, Bucket: request.Bucket})
		if err != nil {
			return err
		}
		request.RestoreId = allocated.RestoreId
	}
	_, err := service.RestoreBucket(ctx, request)
	return err
}

// requireLatestStates connects anew, because the region may be a restored one.
func (t *tenant) requireLatestStates() {
	t.connectClients()
	ctx, cancel := context.WithTimeout(t.region.t.Context(), RecoveryTimeout)
	defer cancel()
	for _, bucket := range t.buckets {
		bucket.feed.mayLoseChanges = true
		require.NoError(t.region.t, t.recordState(ctx, bucket, bucket.getLatestState().versions), bucket.name)
		require.NoError(t.region.t, bucket.checkDeliveries())
	}
}
