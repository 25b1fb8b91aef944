package index

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

func (f *fixture) copyState() *fixture {
	f.evaluator.Flush(f.store)
	copied := newEmptyFixture(f.t)
	require.NoError(f.t, kv.Scan(f.store, kv.AllKeys(), func(key, value []byte) error {
		copied.store.Set(key, value)
		return nil
	}))
	return copied
}

// readVersions returns the listing of all versions, and each version with its parts.
func (f *fixture) readVersions() (responses []*pb.Response, locations []string) {
	responses = append(responses, f.executeRequest(&pb.ListObjectVersionsRequest{}))
	for _, listed := range responses[0].GetListObjectVersions().Versions {
		if listed.DeleteMarker {
			continue
		}
		request := &pb.GetObjectRequest{Key: listed.Key, VersionId: listed.VersionId, Range: &pb.ByteRange{}}
		response := f.executeRequest(request)
		responses = append(responses, response)
		locations = append(locations, string(response.GetGetObject().Object.Location))
		for _, part := range response.GetGetObject().Parts {
			locations = append(locations, string(part.Location))
		}
	}
	return responses, locations
}

// newRestore returns a restore with a new ID.
func (f *fixture) newRestore(earlier *fixture) *BucketRestore {
	f.scope.Time++
	restore := &BucketRestore{RestoreOrder: RestoreOrder{
		Key: testHasher.Key(testAccount, testBucket), ID: RestoreID(f.scope.Time), TargetTime: f.scope.WallTime,
	}}
	found, err := restore.AddEarlierPartition(earlier.store, restore.GetPartition())
	require.NoError(f.t, err)
	require.True(f.t, found)
	return restore
}

func (f *fixture) applyRestoreStep(restore *BucketRestore, step RestoreStep) error {
	scope := f.scope
	scope.Key, scope.Lookahead = restore.Key, nil
	return f.evaluator.ApplyRestore(f.store, scope, restore, step)
}

func (f *fixture) listChanges(restore *BucketRestore) (changes []VersionRestore, err error) {
	err = restore.ScanChanges(context.Background(), f.copyState().store, func(change VersionRestore) error {
		changes = append(changes, change)
		return nil
	})
	return changes, err
}

// applyChanges applies those that isApplied selects, as a restore does whose other steps fail.
func (f *fixture) applyChanges(restore *BucketRestore, changes []VersionRestore, isApplied func() bool) {
	for step := range slices.Chunk(changes, 1) {
		if isApplied() {
			require.NoError(f.t, f.applyRestoreStep(restore, RestoreStep{Changes: step}))
		}
	}
	f.evaluator.Flush(f.store)
	require.NoError(f.t, VerifyBuckets(f.store, routing.FullSpan, func(int64) {}))
}

// restoreFrom returns the changes that it has applied.
func (f *fixture) restoreFrom(earlier *fixture) []VersionRestore {
	return f.runRestore(f.newRestore(earlier))
}

func (f *fixture) restoreWithSettings(earlier *fixture) {
	restore := f.newRestore(earlier)
	restore.RestoresSettings = true
	f.runRestore(restore)
}

func (f *fixture) runRestore(restore *BucketRestore) []VersionRestore {
	changes, err := f.listChanges(restore)
	require.NoError(f.t, err)
	f.applyChanges(restore, changes, func() bool { return true })
	require.NoError(f.t, f.applyRestoreStep(restore, RestoreStep{Result: &pb.BucketRestorePlan{}}))
	return changes
}

// restoreWithInterruption applies some changes, and then resumes the restore or starts another.
func (f *fixture) restoreWithInterruption(t *rapid.T, earlier *fixture) {
	restore := f.newRestore(earlier)
	restore.RestoresSettings = true
	changes, err := f.listChanges(restore)
	require.NoError(t, err)
	require.NoError(t, f.applyRestoreStep(restore, RestoreStep{}))
	f.applyChanges(restore, changes, func() bool { return rapid.Bool().Draw(t, "is applied") })
	if rapid.Bool().Draw(t, "is resumed") {
		f.applyChanges(restore, changes, func() bool { return true })
	} else {
		f.restoreFrom(earlier)
	}
	require.Empty(t, f.restoreFrom(earlier))
}

// updateLocations gives some versions and parts a new location.
func (c *comparison) updateLocations(t *rapid.T) {
	responses, _ := c.readVersions()
	for _, response := range responses[1:] {
		object, parts := response.GetGetObject().Object, response.GetGetObject().Parts
		if !rapid.Bool().Draw(t, "is updated") {
			continue
		}
		update := newUpdate(string(object.Location), c.drawExtent(t, object.Key).location)
		update.Key, update.VersionId = object.Key, object.VersionId
		if len(parts) > 0 {
			update.ExpectedLocation = rapid.SampledFrom(parts).Draw(t, "part").Location
		}
		c.executeRequest(update)
	}
}

func TestRestoreReproducesAnyEarlierStateAndFreesTheRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &comparison{fixture: drawFixture(t), model: newModel(), keys: []string{"a", "a\x00", "b"}}
		var states []*fixture
		for range rapid.IntRange(1, 12).Draw(t, "batch count") {
			c.compareMutations(t)
			c.updateLocations(t)
			states = append(states, c.copyState())
		}
		var referenced []string
		for _, stateIndex := range rapid.SliceOfN(rapid.IntRange(0, len(states)-1), 1, 4).Draw(t, "restored states") {
			c.advanceMigration(t)
			c.restoreWithInterruption(t, states[stateIndex])
			if rapid.Bool().Draw(t, "finish the migration") {
				c.finishMigration()
			}
			expected, _ := states[stateIndex].readVersions()
			var actual []*pb.Response
			actual, referenced = c.readVersions()
			for i := range expected {
				requireEqualMessages(t, expected[i], actual[i])
			}
		}

		for _, upload := range c.executeRequest(&pb.ListMultipartUploadsRequest{}).GetListMultipartUploads().Uploads {
			c.executeRequest(&pb.AbortMultipartUploadRequest{Key: upload.Key, UploadId: upload.UploadId})
		}
		var unreferenced, delivered []string
		for number := 1; number <= c.locationCount; number++ {
			if location := fmt.Sprint("location-", number); !slices.Contains(referenced, location) {
				unreferenced = append(unreferenced, location)
			}
		}
		for _, record := range c.executeRequest(&pb.FetchGarbageRequest{}).GetFetchGarbage().Records {
			delivered = append(delivered, string(record.Location))
		}
		require.ElementsMatch(t, unreferenced, delivered)
	})
}

func TestRestoreUndoesTheUpdateOfAPart(t *testing.T) {
	f, parts := newFixture(t), map[int32]string{1: "A", 3: "B"}
	f.executeRequest(newCompletion(f.uploadParts(parts), parts))
	earlier := f.copyState()
	f.executeRequest(newUpdate("B", "wrong"))

	require.Len(t, f.restoreFrom(earlier), 1)
	actual := f.executeRequest(&pb.GetObjectRequest{Key: "k", Range: &pb.ByteRange{}}).GetGetObject()
	require.Equal(t, "A B", formatLocations(actual.Parts))
	require.Equal(t, []string{"wrong"}, f.listGarbageLocations())
}

func TestRestoreIsRejectedOnceLaterGarbageIsDelivered(t *testing.T) {
	f := newFixture(t)
	f.putObject("k", "A")
	first := f.newRestore(f.copyState())
	f.putObject("k", "B")
	second := f.copyState()
	f.acknowledgeGarbage(f.fetchGarbage(10)...)
	f.deleteObject("k", "")
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.moveToNewStore()

	_, err := f.listChanges(first)
	require.ErrorContains(t, err, "can reference freed locations")
	require.ErrorContains(t, f.applyRestoreStep(first, RestoreStep{}), "can reference freed locations")
	require.Len(t, f.restoreFrom(second), 1)
}

func TestUnfinishedRestoreWithholdsTheGarbageOfItsBucket(t *testing.T) {
	f := newFixture(t)
	f.putObject("k", "A")
	earlier := f.copyState()
	f.putObject("k", "B")
	require.NoError(t, f.applyRestoreStep(f.newRestore(earlier), RestoreStep{}))
	f.moveToNewStore()
	require.Empty(t, f.listGarbageLocations())

	require.Len(t, f.restoreFrom(earlier), 1)
	require.Equal(t, []string{"B"}, f.listGarbageLocations())
}

func TestAttemptsOfARestoreTakeEffectAtMostOnce(t *testing.T) {
	f := newFixture(t)
	earlier := f.copyState()
	abandoned, restore := f.newRestore(earlier), f.newRestore(earlier)
	admitAfter := func(attempted *BucketRestore, delay time.Duration) error {
		_, err := attempted.AdmitAttempt(f.store, f.scope.Time+delay, 0)
		return err
	}
	require.ErrorIs(t, admitAfter(restore, -1), pb.Error_INVALID_ARGUMENT)
	require.ErrorContains(t, admitAfter(restore, maxRestoreDelay+1), "was delayed")

	f.scope.Time += time.Hour
	require.NoError(t, f.applyRestoreStep(restore, RestoreStep{}))
	require.NoError(t, admitAfter(restore, maxRestoreDelay))
	require.ErrorContains(t, admitAfter(restore, maxRestoreDelay+1), "was delayed")
	require.ErrorContains(t, admitAfter(abandoned, 0), "superseded")
	require.ErrorContains(t, f.applyRestoreStep(abandoned, RestoreStep{}), "superseded")
	otherTarget := *restore
	otherTarget.TargetTime = restore.TargetTime.Add(time.Second)
	require.ErrorContains(t, admitAfter(&otherTarget, 0), "superseded")

	expected := &pb.BucketRestorePlan{RestoredVersionCount: 2, Applied: true}
	require.NoError(t, f.applyRestoreStep(restore, RestoreStep{Result: expected}))
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.moveToNewStore()
	actual, err := restore.AdmitAttempt(f.store, f.scope.Time+time.Hour, 0)
	require.NoError(t, err)
	requireEqualMessages(t, expected, actual.Result)
	require.ErrorContains(t, f.applyRestoreStep(restore, RestoreStep{}), "has finished")
}
