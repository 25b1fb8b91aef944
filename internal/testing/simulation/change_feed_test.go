package simulation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/verify/changes"
	"github.com/vokara/cellindex/internal/testing/verify/replay"
)

// feedReplay is the reader of a tenant's bucket.
type feedReplay struct {
	cursor []byte
	// replica is nil before the first export.
	replica *replay.Replica
	// mayLoseChanges is set by an import or a restore of a cell, until the next comparison.
	mayLoseChanges bool
	stateCount     int
}

// compareFeed requires that the replay equals exported, or that an explicit error explains why it cannot.
// It omits most states, so that the reader lags across moves, splits, merges and restores.
func (t *tenant) compareFeed(ctx context.Context, bucket *bucketHistory, exported versionList) error {
	r := &bucket.feed
	if r.stateCount++; r.stateCount%4 != 0 && r.replica != nil && !r.mayLoseChanges {
		return nil
	}
	request := &cellindexv1.ReadChangesRequest{Account: account, Bucket: bucket.name, MaxChanges: 50}
	for hasMore := true; hasMore; {
		request.Cursor, request.StartAtEnd = r.cursor, r.replica == nil
		var page *cellindexv1.ReadChangesResponse
		err := retryCall(ctx, func() (err error) {
			page, err = t.client.ReadChanges(ctx, request)
			return err
		})
		if errors.Is(err, cellindexv1.Error_CHANGES_LOST) && r.mayLoseChanges {
			*r = feedReplay{}
			continue
		}
		if errors.Is(err, cellindexv1.Error_INVALID_BUCKET_STATE) && t.region.config.StartsAtProtocolV4 {
			_, _ = t.client.PutBucketChangeFeed(ctx, // It fails until the upgrade.
				&cellindexv1.PutBucketChangeFeedRequest{Account: account, Bucket: bucket.name, Enabled: true})
			return nil
		}
		if err != nil {
			return fmt.Errorf("read the changes of %s: %w", bucket.name, err)
		}
		if r.replica == nil {
			r.replica = replay.NewReplica(exported, true)
		}
		for _, change := range page.Changes {
			if err := r.replica.Apply(change); err != nil {
				return err
			}
		}
		r.cursor, hasMore = page.NextCursor, page.HasMore
	}
	r.mayLoseChanges = false
	return r.replica.Compare(exported)
}

func (r *Region) enableChangeFeedsByDefault() {
	require.NoError(r.t, r.updateRetention(&cellindexv1.UpdateRetentionRequest{
		ChangeFeed: &cellindexv1.ChangeFeedSettings{EnabledByDefault: new(true)},
	}))
}

func TestReplayOfAFeedEqualsTheExportUnderRandomFaults(t *testing.T) {
	runSeeds(t, regionShapes, func(t *testing.T, region *Region) {
		load, err := changes.Start(t.Context(),
			changes.Config{Client: region.NewClient(ClientHosts[0]), Seed: region.config.Seed})
		require.NoError(t, err)
		defer load.Stop()
		i := newInjector(region, []string{changes.Account + "/" + changes.Bucket})
		i.omitFaultKinds("write burst")
		stopSplits := i.repartitionBuckets(map[string]keyChooser{i.buckets[0]: changes.ChooseKey})
		// The faults can prevent every later operation, or make the control cell forget it.
		region.WaitUntil("a merge has succeeded", func(*cellindexv1.RegionStatus) bool {
			return region.countSucceededOperations(cellindexv1.Operation_MERGE_BUCKET) > 0
		})
		stopMoves := i.moveBucket(nil)
		time.Sleep(5 * time.Second) // Few moves, splits and merges succeed during faults.
		i.injectFaults(stepCount)
		stopMoves()
		stopSplits()
		i.waitForOperations()
		ctx, cancel := context.WithTimeout(t.Context(), RecoveryTimeout)
		defer cancel()
		violations, changeCount, err := load.Finish(ctx)
		require.NoError(t, err)
		region.requireNoViolation(violations)
		require.Positive(t, changeCount)
		region.ScrubCells()
		region.RequireEqualReplicas()
	})
}

// newSplitFeed returns a bucket with a feed whose keys from "m" on are in another cell, and a request that has
// passed its changes.
func newSplitFeed(region *Region) (splitBucket, *cellindexv1.ReadChangesRequest) {
	region.enableChangeFeedsByDefault()
	b := newSplitBucket(region)
	b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
	require.Len(b.t, b.listPartitions(), 2)
	request := &cellindexv1.ReadChangesRequest{Account: bulkName, Bucket: bulkName}
	require.Equal(b.t, []string{""}, b.writer.readChangedKeys(b.t, request))
	return b, request
}

// readChangedKeys reads one page.
func (w bulkWriter) readChangedKeys(t *testing.T, request *cellindexv1.ReadChangesRequest) (keys []string) {
	page, err := w.client.ReadChanges(t.Context(), request)
	require.NoError(t, err)
	request.Cursor = page.NextCursor
	for _, change := range page.Changes {
		keys = append(keys, change.Key)
	}
	return keys
}

// followKeys sends the key of each change, and then closes the channel.
func followKeys(
	ctx context.Context, reader *client.Client, request *cellindexv1.ReadChangesRequest,
) (_ <-chan string, wait func() error) {
	keys, result := make(chan string, 100), make(chan error, 1)
	go func(request *cellindexv1.ReadChangesRequest) {
		defer close(keys)
		result <- reader.FollowChanges(ctx, request, func(page *cellindexv1.ReadChangesResponse) error {
			for _, change := range page.Changes {
				keys <- change.Key
			}
			return nil
		})
	}(request.CloneVT())
	return keys, sync.OnceValue(func() error { return <-result })
}

func TestLostCellDelaysOnlyItsOwnChanges(t *testing.T) {
	Run(t, Config{NodeCount: 6, CellCount: 2}, func(t *testing.T, region *Region) {
		b, request := newSplitFeed(region)
		writer, ctx := b.writer.client, t.Context()
		b.updateAutomation(&cellindexv1.Automation{Paused: new(true)})
		require.NoError(t, putKey(ctx, writer, "z"))
		lostVoters := region.WaitForVoters(writer.LocateKey(bulkName, bulkName, "z"))
		PowerOff(lostVoters...)
		followContext, cancel := context.WithCancel(ctx)
		defer cancel()
		followed, _ := followKeys(followContext, region.NewClient(ClientHosts[0]), request)

		for _, key := range []string{"a", "b"} {
			time.Sleep(10 * time.Second)
			require.NoError(t, putKey(ctx, writer, key))
			startTime := time.Now()
			require.Equal(t, key, <-followed)
			require.Less(t, time.Since(startTime), 50*time.Millisecond)
			require.Equal(t, []string{key}, b.writer.readChangedKeys(t, request))
			require.Less(t, time.Since(startTime), 1100*time.Millisecond)
		}
		_, err := writer.ReadChanges(ctx, request)
		require.ErrorIs(t, err, cellindexv1.Error_UNAVAILABLE, "an empty page would mean that it has caught up")

		region.StartAll()
		require.Equal(t, "z", <-followed)
		region.WaitUntilHealthy()
		require.Equal(t, []string{"z"}, b.writer.readChangedKeys(t, request))
	})
}

func TestReadersOfASplitBucketWaitPageAndEndWithIt(t *testing.T) {
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		b, request := newSplitFeed(region)
		writer, ctx := b.writer.client, t.Context()
		request.WaitMs = 2000
		startTime := time.Now()
		require.Empty(t, b.writer.readChangedKeys(t, request))
		require.InDelta(t, 2, time.Since(startTime).Seconds(), 0.1)
		time.AfterFunc(time.Second, func() { assert.NoError(t, putKey(ctx, writer, "z")) })
		require.Equal(t, []string{"z"}, b.writer.readChangedKeys(t, request))
		require.InDelta(t, 3, time.Since(startTime).Seconds(), 0.1)

		// This client's map lacks the next split, so the cells must name the rest of each range.
		staleReader := region.NewClient(ClientHosts[0])
		deletion := &cellindexv1.DeleteObjectsRequest{Account: bulkName, Bucket: bulkName}
		keys := []string{"a", "b", "c", "x", "y", "z"}
		for _, key := range keys {
			require.NoError(t, putKey(ctx, writer, key))
			deletion.Objects = append(deletion.Objects, &cellindexv1.ObjectIdentifier{Key: key})
		}
		b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "y")
		request.WaitMs, request.MaxChanges = 0, 4
		page, err := staleReader.ReadChanges(ctx, request)
		require.NoError(t, err)
		require.True(t, page.HasMore)
		require.LessOrEqual(t, len(page.Changes), 4)
		request.Cursor, request.MaxChanges = page.NextCursor, 0
		require.Len(t, b.writer.readChangedKeys(t, request), len(keys)-len(page.Changes))

		_, err = writer.DeleteObjects(ctx, deletion)
		require.NoError(t, err)
		_, err = writer.DeleteBucket(ctx, &cellindexv1.DeleteBucketRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err)
		followed, wait := followKeys(ctx, staleReader, request)
		require.ErrorIs(t, wait(), cellindexv1.Error_NO_SUCH_BUCKET)
		require.Len(t, followed, len(keys)+1)
	})
}

func TestGreedyReadersOfAnAccountFailNoneOfItsWrites(t *testing.T) {
	const readerCount = 2500 // It exceeds the calls that a client sends for one account.
	Run(t, Config{}, func(t *testing.T, region *Region) {
		region.enableChangeFeedsByDefault()
		b := newSplitBucket(region)
		ctx, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		// A router would share its client like this. The bucket of the readers never changes.
		request := &cellindexv1.ReadChangesRequest{
			Account: bulkName, Bucket: "idle", WaitMs: 2000, StartAtEnd: true,
		}
		_, err := b.writer.client.CreateBucket(ctx, &cellindexv1.CreateBucketRequest{Account: bulkName, Bucket: "idle"})
		require.NoError(t, err)
		for range readerCount {
			readers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
					_, _ = b.writer.client.ReadChanges(ctx, request)
				}
			})
		}
		for range 6 {
			time.Sleep(70 * time.Millisecond)
			startTime := time.Now()
			require.NoError(t, putKey(ctx, b.writer.client, "k"))
			require.Less(t, time.Since(startTime), 20*time.Millisecond)
		}
	})
}

func TestRecoveryEndsTheCursorsOfItsCell(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		region.enableChangeFeedsByDefault()
		p := startRestoreProbe(region, time.Hour)
		ofRegion := &cellindexv1.ReadChangesRequest{Span: routing.FullSpan.Proto(), ReportGaps: true}
		ofBucket := &cellindexv1.ReadChangesRequest{Account: bulkName, Bucket: bulkName}
		p.recoverFromFollower(func() {
			p.putETag("lost")
			require.Len(t, p.writer.readChangedKeys(t, ofRegion), 2)
			require.Len(t, p.writer.readChangedKeys(t, ofBucket), 2)
		})
		p.putETag("recovered")
		_, err := p.writer.client.ReadChanges(t.Context(), ofBucket)
		require.ErrorIs(t, err, cellindexv1.Error_CHANGES_LOST)
		page, err := p.writer.client.ReadChanges(t.Context(), ofRegion)
		require.NoError(t, err)
		require.Len(t, page.Changes, 2)
		require.Equal(t, cellindexv1.Change_GAP, page.Changes[0].Kind)
		require.Equal(t, "recovered", page.Changes[1].Version.Etag)
	})
}
