package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

const (
	testTimeMs = int64(1_900_000_000_000)
	governance = pb.ObjectRetention_GOVERNANCE
	compliance = pb.ObjectRetention_COMPLIANCE
)

var retentionModes = []pb.ObjectRetention_Mode{governance, compliance}

func (f *fixture) setMajorityTime(timeMs int64) { f.scope.Clocks = MajorityTime{timeMs, timeMs} }

// newLockFixture returns a bucket with Object Lock, whose voters have testTimeMs.
func newLockFixture(t *testing.T) *fixture {
	f := newEmptyFixture(t)
	f.setMajorityTime(testTimeMs)
	f.bucketID = f.executeRequest(&pb.CreateBucketRequest{ObjectLockEnabled: true}).GetCreateBucket().BucketId
	return f
}

func newRetention(mode pb.ObjectRetention_Mode, dayCount int64) *pb.ObjectRetention {
	return &pb.ObjectRetention{Mode: mode, RetainUntilMs: testTimeMs + dayCount*dayMs}
}

func newRetentionChange(versionID string, next *pb.ObjectRetention) *pb.PutObjectRetentionRequest {
	return &pb.PutObjectRetentionRequest{
		Key: "k", VersionId: versionID, Mode: next.GetMode(), RetainUntilMs: next.GetRetainUntilMs(),
	}
}

func (f *fixture) setLegalHold(key, versionID string, isEnabled bool) {
	f.executeRequest(&pb.PutObjectLegalHoldRequest{Key: key, VersionId: versionID, Enabled: isEnabled})
}

func (f *fixture) setDefaultRetention(rule *pb.DefaultRetention) {
	f.executeRequest(&pb.PutObjectLockConfigurationRequest{Enabled: true, DefaultRetention: rule})
}

func (f *fixture) getObjectLock() *pb.GetObjectLockConfigurationResponse {
	return f.executeRequest(&pb.GetObjectLockConfigurationRequest{}).GetGetObjectLockConfiguration()
}

func TestRetentionIsWeakenedOnlyAfterItsEndOrWithABypassOfGovernance(t *testing.T) {
	for _, mode := range retentionModes {
		otherMode := governance + compliance - mode
		for name, c := range map[string]struct {
			next     *pb.ObjectRetention
			isWeaker bool
		}{
			"equal": {newRetention(mode, 2), false}, "later": {newRetention(mode, 3), false},
			"earlier": {newRetention(mode, 1), true}, "removed": {nil, true},
			"other mode": {newRetention(otherMode, 3), true},
		} {
			for _, bypasses := range []bool{false, true} {
				for _, hasEnded := range []bool{false, true} {
					f, previous := newLockFixture(t), newRetention(mode, 2)
					f.executeRequest(&pb.PutObjectRequest{Key: "k", Retention: previous, LegalHold: true})
					// Only the lower bound ends a retention, and only once it has passed the time.
					f.scope.Clocks = MajorityTime{previous.RetainUntilMs, previous.RetainUntilMs + dayMs}
					if hasEnded {
						f.setMajorityTime(previous.RetainUntilMs + 1)
					}
					request, expected := newRetentionChange("", c.next), c.next
					request.BypassGovernance = bypasses
					_, err := f.tryRequest(request)
					description := fmt.Sprintf("%v to %s, bypass %t, ended %t", mode, name, bypasses, hasEnded)
					if c.isWeaker && !hasEnded && (mode == compliance || !bypasses) {
						require.ErrorIs(t, err, pb.Error_OBJECT_LOCKED, description)
						expected = previous
					} else {
						require.NoError(t, err, description)
					}
					requireEqualMessages(t, expected, f.getObject("k", "").Retention)
					require.True(t, f.getObject("k", "").LegalHold, description)
				}
			}
		}
	}
}

// protections make the current version of "k" resist every removal until their result is called.
var protections = map[string]func(f *fixture, versionID string) (release func()){
	"legal hold": func(f *fixture, versionID string) func() {
		f.setLegalHold("k", versionID, true)
		return func() { f.setLegalHold("k", versionID, false) }
	},
	"compliance": func(f *fixture, versionID string) func() {
		f.executeRequest(newRetentionChange(versionID, newRetention(compliance, 1)))
		return func() { f.setMajorityTime(testTimeMs + 2*dayMs) }
	},
}

func TestNoPathRemovesAProtectedVersionOrFreesItsLocation(t *testing.T) {
	for name, writeVersion := range map[string]func(*fixture) string{
		"null":    func(f *fixture) string { return f.putObject("k", "A") },
		"with ID": func(f *fixture) string { f.enableVersioning(); return f.putObject("k", "A") },
		"multipart": func(f *fixture) string {
			parts := map[int32]string{1: "A"}
			return f.executeRequest(newCompletion(f.uploadParts(parts), parts)).GetCompleteMultipartUpload().VersionId
		},
	} {
		for protectionName, protect := range protections {
			t.Run(name+" under "+protectionName, func(t *testing.T) {
				f := newFixture(t)
				f.setMajorityTime(testTimeMs)
				empty := f.copyState()
				id := writeVersion(f)
				unprotected := f.copyState()
				f.enableVersioning()
				f.setDefaultRetention(nil)
				release := protect(f, id)
				expected := f.getObject("k", id)

				f.attemptRemovals(id)
				f.restoreFrom(empty)
				f.restoreFrom(unprotected)
				f.restoreWithSettings(empty)
				f.moveToNewStore()
				f.deleteObject("k", "")
				f.deleteObject("k", f.putObject("k", "A")) // The other version shares the location.
				f.attemptRemovals(id)
				requireEqualMessages(t, expected, f.getObject("k", id))
				require.NotContains(t, f.listGarbageLocations(), "A")

				release()
				f.deleteObject("k", id)
				require.Contains(t, f.listGarbageLocations(), "A")
			})
		}
	}
}

// attemptRemovals requires that every request fails which could destroy a version of "k" with the location "A".
func (f *fixture) attemptRemovals(versionID string) {
	deletion := &pb.DeleteObjectRequest{Key: "k", VersionId: versionID, BypassGovernance: true}
	f.requireRejection(pb.Error_OBJECT_LOCKED, deletion)
	batch := f.executeRequest(&pb.DeleteObjectsRequest{
		Objects: []*pb.ObjectIdentifier{{Key: "k", VersionId: versionID}}, BypassGovernance: true,
	})
	require.ErrorIs(f.t, batch.GetDeleteObjects().Results[0].Error, pb.Error_OBJECT_LOCKED)
	update := newUpdate("A", fmt.Sprint("B", f.getUsage().GarbageRecordCount))
	update.VersionId = versionID
	f.requireRejection(pb.Error_OBJECT_LOCKED, update)
	f.requireRejection(pb.Error_INVALID_BUCKET_STATE, &pb.PutBucketVersioningRequest{})
	f.requireRejection(pb.Error_BUCKET_NOT_EMPTY, &pb.DeleteBucketRequest{})
	require.ErrorIs(f.t, f.importSegment(newLastSegment(0)), pb.Error_BUCKET_NOT_EMPTY)
	require.False(f.t, f.cancelImport())
}

func TestProtectedVersionTakesTagsAndAStorageClass(t *testing.T) {
	f, put := newLockFixture(t), newPut("k", "A")
	put.Retention, put.LegalHold = newRetention(compliance, 1), true
	f.executeRequest(put)
	f.executeRequest(&pb.PutObjectTaggingRequest{Key: "k", Tags: buildTags(1)})
	update := newUpdate("A", "A")
	update.StorageClass = "COLD"
	f.executeRequest(update)
	actual := f.getObject("k", "")
	requireEqualMessages(t, put.Retention, actual.Retention)
	require.Equal(t, []any{true, 1, "COLD"},
		[]any{actual.LegalHold, len(actual.Tags), actual.SystemMetadata.StorageClass})
}

func TestBypassRemovesAVersionUnderGovernance(t *testing.T) {
	f, put := newLockFixture(t), &pb.PutObjectRequest{Key: "k", Retention: newRetention(governance, 1)}
	single := &pb.DeleteObjectRequest{Key: "k", VersionId: f.executeRequest(put).GetPutObject().VersionId}
	batch := &pb.DeleteObjectsRequest{Quiet: true, Objects: []*pb.ObjectIdentifier{
		{Key: "k", VersionId: f.executeRequest(put).GetPutObject().VersionId},
	}}
	f.requireRejection(pb.Error_OBJECT_LOCKED, single)
	require.Len(t, f.executeRequest(batch).GetDeleteObjects().Results, 1)
	single.BypassGovernance, batch.BypassGovernance = true, true
	f.executeRequest(single)
	f.executeRequest(batch)
	require.Empty(t, f.exportVersions())
}

func TestDefaultRetentionIsStoredInEachNewVersion(t *testing.T) {
	f, parts := newLockFixture(t), map[int32]string{1: "A"}
	uploadID := f.uploadParts(parts)
	f.scope.Clocks = MajorityTime{testTimeMs - 365*dayMs, testTimeMs}
	f.putObject("earlier", "")
	f.setDefaultRetention(&pb.DefaultRetention{Mode: compliance, Days: 2})
	f.putObject("put", "")
	f.executeRequest(newCompletion(uploadID, parts))
	f.executeRequest(&pb.PutObjectRequest{Key: "own", Retention: newRetention(governance, 1)})
	f.deleteObject("put", f.deleteObject("put", "").VersionId)
	f.setDefaultRetention(&pb.DefaultRetention{Mode: governance, Years: 1})
	f.putObject("year", "")
	f.setDefaultRetention(nil)
	f.putObject("later", "")
	for key, expected := range map[string]*pb.ObjectRetention{
		"earlier": nil, "put": newRetention(compliance, 2), "k": newRetention(compliance, 2),
		"own": newRetention(governance, 1), "year": newRetention(governance, 365), "later": nil,
	} {
		requireEqualMessages(t, expected, f.getObject(key, "").Retention)
	}
}

func TestUploadKeepsItsLockUntilTheCompletion(t *testing.T) {
	f, parts := newLockFixture(t), map[int32]string{1: "A"}
	creation := &pb.CreateMultipartUploadRequest{Key: "k", Retention: newRetention(compliance, 1), LegalHold: true}
	uploadID := f.executeRequest(creation).GetCreateMultipartUpload().UploadId
	f.executeRequest(newPart(uploadID, 1, "A"))
	f.executeRequest(newCompletion(uploadID, parts))
	requireEqualMessages(t, creation.Retention, f.getObject("k", "").Retention)
	require.True(t, f.getObject("k", "").LegalHold)
}

type unknownClocks struct{}

func (unknownClocks) GetMajorityTime() (MajorityTime, bool) { return MajorityTime{}, false }
func (unknownClocks) IsReadingReused() bool                 { return false }

func TestMutationThatNeedsTheClocksWritesNothingWithoutThem(t *testing.T) {
	f := newLockFixture(t)
	unlockedID := f.putObject("k", "A")
	f.setDefaultRetention(&pb.DefaultRetention{Mode: compliance, Days: 1})
	lockedID := f.putObject("k", "B")
	f.scope.Clocks = unknownClocks{}
	f.scope.WallTime = time.UnixMilli(testTimeMs + 365*dayMs)
	expected := f.readRecords()
	for _, request := range []pb.RequestBody{
		newPut("k", "C"),
		&pb.DeleteObjectRequest{Key: "k", VersionId: lockedID},
		&pb.DeleteObjectsRequest{Objects: []*pb.ObjectIdentifier{
			{Key: "k", VersionId: unlockedID}, {Key: "k", VersionId: lockedID},
		}},
		newRetentionChange(lockedID, nil),
	} {
		_, err := f.tryRequest(request)
		require.ErrorIs(t, err, ErrNeedsClocks)
		require.Equal(t, expected, f.readRecords())
	}
}

func TestLocksNeedABucketWithObjectLock(t *testing.T) {
	f, enabling := newFixture(t), &pb.PutObjectLockConfigurationRequest{Enabled: true}
	f.putObject("k", "A")
	f.requireRejection(pb.Error_INVALID_BUCKET_STATE, enabling)
	f.enableVersioning()
	for _, request := range []pb.RequestBody{
		&pb.PutObjectRequest{Key: "k", LegalHold: true},
		&pb.CreateMultipartUploadRequest{Key: "k", Retention: newRetention(compliance, 1)},
		&pb.PutObjectLegalHoldRequest{Key: "k", Enabled: true},
		newRetentionChange("", newRetention(compliance, 1)),
	} {
		f.requireRejection(pb.Error_INVALID_BUCKET_STATE, request)
	}
	f.executeRequest(enabling)
	f.deleteAllVersions()
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.executeRequest(&pb.CreateBucketRequest{})
	require.False(t, f.getObjectLock().Enabled)
}

func TestObjectLockNeedsProtocolVersion5(t *testing.T) {
	f := newFixtureAt(t, peerpb.ProtocolV4)
	f.enableVersioning()
	f.requireRejection(pb.Error_NOT_IMPLEMENTED, &pb.PutObjectLockConfigurationRequest{Enabled: true})
	f.requireRejection(pb.Error_NOT_IMPLEMENTED, &pb.CreateBucketRequest{Bucket: "other", ObjectLockEnabled: true})
	f.requireRejection(pb.Error_NO_SUCH_BUCKET, &pb.GetBucketRequest{Bucket: "other"})
}

func TestInvalidLocksAreRefused(t *testing.T) {
	newDefault := func(rule *pb.DefaultRetention) pb.RequestBody {
		return &pb.PutObjectLockConfigurationRequest{Enabled: true, DefaultRetention: rule}
	}
	for expected, request := range map[string]pb.RequestBody{
		"enabled is false":                  &pb.PutObjectLockConfigurationRequest{},
		"default_retention.mode is NONE":    newDefault(&pb.DefaultRetention{Days: 1}),
		"days is 0 and years is 0":          newDefault(&pb.DefaultRetention{Mode: compliance}),
		"days is 1 and years is 1":          newDefault(&pb.DefaultRetention{Mode: compliance, Days: 1, Years: 1}),
		"days is -1":                        newDefault(&pb.DefaultRetention{Mode: compliance, Days: -1}),
		"years is 101":                      newDefault(&pb.DefaultRetention{Mode: compliance, Years: 101}),
		"mode is 3":                         newRetentionChange("", newRetention(3, 1)),
		"mode is NONE":                      newRetentionChange("", newRetention(0, 1)),
		"retain_until_ms is 1900000000, ex": newRetentionChange("", &pb.ObjectRetention{Mode: 1, RetainUntilMs: 19e8}),
		"retention.retain_until_ms is 0":    &pb.PutObjectRequest{Key: "k", Retention: &pb.ObjectRetention{Mode: 1}},
	} {
		require.ErrorContains(t, Validate(addressRequest(request)), expected)
	}
}

func TestRestoreDecidesAboutLocksAtEachStep(t *testing.T) {
	f := newLockFixture(t)
	earlier := f.copyState()
	for _, key := range []string{"held later", "released later", "retention ended"} {
		f.putObject(key, key)
	}
	f.setLegalHold("released later", "", true)
	ended := newRetentionChange("", newRetention(compliance, -1))
	ended.Key = "retention ended"
	f.executeRequest(ended)
	restore := f.newRestore(earlier)
	restore.MajorityTime = MajorityTime{testTimeMs, testTimeMs}
	changes, err := f.listChanges(restore)
	require.NoError(t, err)
	listLocks := func() []bool { return []bool{changes[0].IsLocked, changes[1].IsLocked, changes[2].IsLocked} }
	require.Equal(t, []bool{false, true, false}, listLocks())

	f.setLegalHold("held later", "", true)
	f.setLegalHold("released later", "", false)
	f.applyChanges(restore, changes, func() bool { return true })
	require.Equal(t, []bool{true, false, false}, listLocks())

	result := &pb.BucketRestorePlan{RemovedVersionCount: 2, LockedVersionCount: 1, Applied: true}
	require.NoError(t, f.applyRestoreStep(restore, RestoreStep{Result: result}))
	record, err := restore.ReadRecord(f.store)
	require.NoError(t, err)
	requireEqualMessages(t, result, record.Result)
	require.Equal(t, []string{"released later", "retention ended"}, f.listGarbageLocations())
}

func TestRestoreOfADeletedBucketBringsBackItsLocks(t *testing.T) {
	f := newLockFixture(t)
	id := f.executeRequest(&pb.PutObjectRequest{Key: "k", LegalHold: true}).GetPutObject().VersionId
	earlier := f.copyState()
	f.setLegalHold("k", id, false)
	f.deleteObject("k", id)
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.restoreFrom(earlier)
	f.requireRejection(pb.Error_OBJECT_LOCKED, &pb.DeleteObjectRequest{Key: "k", VersionId: id})
}

func TestImportKeepsLocksAndNeedsTheirConfiguration(t *testing.T) {
	source, rule := newLockFixture(t), &pb.DefaultRetention{Mode: compliance, Days: 1}
	source.setDefaultRetention(rule)
	id := source.putObject("a", "A")
	source.setDefaultRetention(nil)
	source.putObject("b", "B")
	exported := source.exportVersions()

	f := newEmptyFixture(t)
	f.setMajorityTime(testTimeMs)
	require.NoError(t, f.importSegment(newSegment(0, exported[0])))
	last := newLastSegment(1, exported[1])
	require.ErrorContains(t, f.importSegment(last), "a version has a retention or legal hold")
	last.Configuration = &pb.BucketConfiguration{
		ObjectLock: &pb.ObjectLockConfiguration{Enabled: true, DefaultRetention: rule},
	}
	require.NoError(t, ValidateSegment(last))
	require.NoError(t, f.importSegment(last))
	f.requireRejection(pb.Error_OBJECT_LOCKED, &pb.DeleteObjectRequest{Key: "a", VersionId: id})
	require.Nil(t, f.getObject("b", "").Retention)
	requireEqualMessages(t, rule, f.getObjectLock().DefaultRetention)

	last.Versioning = pb.Bucket_SUSPENDED
	require.ErrorContains(t, ValidateSegment(last), "expected ENABLED")
	marker := &pb.ObjectVersion{Key: "k", DeleteMarker: true, ExtendedAttributes: exported[0].ExtendedAttributes}
	require.ErrorContains(t, ValidateVersion(marker), "delete_marker is set")
}

func TestImportDisablesNeitherObjectLockNorVersioning(t *testing.T) {
	f, segment := newLockFixture(t), newLastSegment(0, &pb.ObjectVersion{Key: "k"})
	segment.Versioning, segment.Configuration = pb.Bucket_SUSPENDED, &pb.BucketConfiguration{}
	require.NoError(t, f.importSegment(segment))
	require.True(t, f.getObjectLock().Enabled)
	require.NotEqual(t, nullVersionID, f.putObject("k", "A"))
}

func TestPartitionKeepsObjectLockThatANewerStateLacks(t *testing.T) {
	f := newSplitFixture(t)
	f.enableVersioning()
	f.splitAt("m")
	recovered := f.exchangeState("", nil).State
	f.setDefaultRetention(nil)
	id := f.executeRequest(&pb.PutObjectRequest{Key: "z", LegalHold: true}).GetPutObject().VersionId

	recovered.Revision = f.exchangeState("", nil).State.Revision + 1
	require.Greater(t, f.exchangeState("z", recovered).State.Revision, recovered.Revision)
	f.publishState()
	f.requireRejection(pb.Error_OBJECT_LOCKED, &pb.DeleteObjectRequest{Key: "z", VersionId: id})
	f.mergeAll()
	f.requireRejection(pb.Error_OBJECT_LOCKED, &pb.DeleteObjectRequest{Key: "z", VersionId: id})
}

func BenchmarkPutWithDefaultRetention(b *testing.B) {
	for _, documentSize := range []int{0, maxTotalDocumentSize} {
		b.Run(fmt.Sprint("documents=", documentSize), func(b *testing.B) {
			f := newPebbleFixture(b)
			f.setMajorityTime(testTimeMs)
			rule := &pb.DefaultRetention{Mode: compliance, Days: 1}
			require.NoError(b, f.executeBatch(
				addressRequest(&pb.PutBucketVersioningRequest{Enabled: true}),
				addressRequest(&pb.PutBucketConfigurationRequest{Name: "policy", Value: make([]byte, documentSize)}),
				addressRequest(&pb.PutObjectLockConfigurationRequest{Enabled: true, DefaultRetention: rule})))
			requests := make([]*pb.Request, benchmarkBatchSize)
			b.ReportAllocs()
			for i := 0; i < b.N; i += len(requests) {
				for j := range requests {
					requests[j] = addressRequest(newPut(formatBenchmarkKey(i+j), "A"))
				}
				require.NoError(b, f.executeBatch(requests...))
			}
		})
	}
}

// No version requires the lock, and it must still never be disabled.
func TestEmptyPartitionKeepsObjectLockThatANewerStateLacks(t *testing.T) {
	f := newSplitFixture(t)
	f.enableVersioning()
	f.splitAt("m")
	recovered := f.exchangeState("", nil).State
	f.setDefaultRetention(nil)

	recovered.Revision = f.exchangeState("", nil).State.Revision + 1
	require.True(t, f.exchangeState("z", recovered).State.Configuration.GetObjectLock().GetEnabled())
}
