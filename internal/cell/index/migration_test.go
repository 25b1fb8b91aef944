package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

var (
	shortStepLimits = MigrationLimits{WriteCount: 1, WriteSize: 1 << 20, ScanCount: 1000}
	longStepLimits  = MigrationLimits{WriteCount: 256, WriteSize: 128 << 10, ScanCount: 16 << 10}
)

func (f *fixture) planMigrationOf(span routing.Span, limits MigrationLimits) *MigrationStep {
	f.evaluator.Flush(f.store)
	step, err := PlanMigration(f.store, span, f.scope.Time, f.scope.ProtocolVersion, limits)
	require.NoError(f.t, err)
	return step
}

func (f *fixture) planMigration(limits MigrationLimits) *MigrationStep {
	return f.planMigrationOf(routing.FullSpan, limits)
}

func (f *fixture) applyMigration(step *MigrationStep) {
	require.NoError(f.t, f.evaluator.ApplyMigration(f.store, f.scope.ProtocolVersion, step))
}

// runMigrationRound does what a leader does for one span. It calls each of afterStep after every step.
func (f *fixture) runMigrationRound(limits MigrationLimits, afterStep ...func()) (stepCount int) {
	f.scope.ProtocolVersion = max(f.scope.ProtocolVersion, peerpb.ProtocolV5)
	for remaining := new(routing.FullSpan); remaining != nil; stepCount++ {
		step := f.planMigrationOf(*remaining, limits)
		f.applyMigration(step)
		for _, run := range afterStep {
			run()
		}
		remaining = step.Remaining
		require.Less(f.t, stepCount, 100_000, "the round does not end")
	}
	return stepCount
}

func (f *fixture) isOrderedByObjectKey() bool {
	f.evaluator.Flush(f.store)
	isOrdered, err := IsOrderedByObjectKey(f.store, routing.FullSpan)
	require.NoError(f.t, err)
	return isOrdered
}

// finishMigration lets every completion expire. The first round can start in the middle of a scan.
func (f *fixture) finishMigration() {
	f.scope.Time += completionRetention + 1
	f.runMigrationRound(longStepLimits)
	f.runMigrationRound(longStepLimits)
	f.requireOrderedRows()
}

func (f *fixture) requireOrderedRows() {
	require.True(f.t, f.isOrderedByObjectKey())
	records := f.readRecords()
	for _, kind := range recordKinds {
		if kind.order == replacedByMigration {
			require.Empty(f.t, records[kind.name], kind.name)
		}
	}
}

func (f *fixture) completeUpload(key string, partCount int32) *pb.CompleteMultipartUploadRequest {
	uploadID, locations := f.createUpload(key), map[int32]string{}
	for number := int32(1); number <= partCount; number++ {
		locations[number] = fmt.Sprint(uploadID, "-", number)
		part := newPart(uploadID, number, locations[number])
		part.Key = key
		f.executeRequest(part)
	}
	request := newCompletion(uploadID, locations)
	request.Key = key
	f.executeRequest(request)
	return request
}

func TestMigratedBucketHasTheRowsOfANewOne(t *testing.T) {
	populate := func(protocolVersion uint32) *fixture {
		f := newFixtureAt(t, protocolVersion)
		for _, key := range []string{"a", "a\x00", "k", "k"} {
			f.completeUpload(key, 3)
		}
		f.uploadParts(map[int32]string{1: "open"})
		f.putObject("a", "A")
		f.putObject("a", "B")
		return f
	}
	expected, migrated := populate(peerpb.ProtocolV5).readRecords(), populate(peerpb.ProtocolV4)
	require.False(t, migrated.isOrderedByObjectKey())
	migrated.runMigrationRound(shortStepLimits, func() { migrated.moveToNewStore() })
	migrated.requireOrderedRows()
	actual := migrated.readRecords()
	delete(expected, "bucket")
	delete(actual, "bucket")
	for key, encoded := range expected["completion"] { // Protocol version 4 has stored no write ID.
		completion, err := decodeCompletion([]byte(encoded))
		require.NoError(t, err)
		completion.response.WriteId = 0
		expected["completion"][key] = string(completion.encode(nil))
	}
	require.Equal(t, expected, actual)
}

func TestMigrationNeedsProtocolV5(t *testing.T) {
	f := populateBucket(t, peerpb.ProtocolV4)
	expected := f.readRecords()
	err := f.evaluator.ApplyMigration(f.store, peerpb.ProtocolV4, f.planMigration(longStepLimits))
	require.ErrorIs(t, err, pb.Error_NOT_IMPLEMENTED)
	require.Equal(t, expected, f.readRecords())
}

func TestWriteBeforeTheFirstStepIsMigrated(t *testing.T) {
	f := newFixtureAt(t, peerpb.ProtocolV4)
	f.scope.ProtocolVersion = peerpb.ProtocolV5
	step := f.planMigration(longStepLimits)
	f.completeUpload("k", 1)
	f.applyMigration(step)
	require.Len(t, f.readRange(0, 0), 1)
	f.finishMigration()
	require.Len(t, f.readRange(0, 0), 1)
}

func TestOwnerThatMovesBehindTheCursorIsMigrated(t *testing.T) {
	f, parts := newFixtureAt(t, peerpb.ProtocolV4), map[int32]string{1: "A", 2: "B", 3: "C"}
	uploadID := f.uploadParts(parts)
	f.scope.ProtocolVersion = peerpb.ProtocolV5
	for range 2 {
		f.applyMigration(f.planMigration(shortStepLimits))
	}
	f.executeRequest(newCompletion(uploadID, parts))
	requireParts := func() { require.Equal(t, "A B C", formatLocations(f.readRange(0, 0))) }
	requireParts()
	f.runMigrationRound(shortStepLimits, requireParts)
	require.False(t, f.isOrderedByObjectKey())
	f.runMigrationRound(shortStepLimits, requireParts)
	f.requireOrderedRows()
}

func TestOutdatedStepKeepsANewerPart(t *testing.T) {
	f := newFixtureAt(t, peerpb.ProtocolV4)
	uploadID := f.uploadParts(map[int32]string{1: "A"})
	f.scope.ProtocolVersion = peerpb.ProtocolV5
	f.applyMigration(f.planMigration(longStepLimits))
	step := f.planMigration(longStepLimits)
	f.executeRequest(newPart(uploadID, 1, "B"))
	f.applyMigration(step)
	listed := f.executeRequest(&pb.ListPartsRequest{Key: "k", UploadId: uploadID}).GetListParts()
	require.Equal(t, "B", formatLocations(listed.Parts))
}

func TestCompletionWithoutAnOwnerDelaysTheEndUntilItExpires(t *testing.T) {
	f := newFixtureAt(t, peerpb.ProtocolV4)
	completion := f.completeUpload("k", 1)
	f.deleteObject("k", "")
	f.acknowledgeGarbage(f.fetchGarbage(0)...)
	f.scope.Time += completionRetention
	f.runMigrationRound(longStepLimits)
	require.False(t, f.isOrderedByObjectKey())
	require.True(t, f.planMigration(longStepLimits).IsEmpty(), "waiting writes nothing")
	f.executeRequest(completion)

	f.scope.Time++
	f.runMigrationRound(longStepLimits)
	f.requireOrderedRows()
	var bucket bucketReader
	require.NoError(t, bucket.loadRecord(f.store, f.getBucketScope().Key.Start()))
	require.Zero(t, bucket.usage.completionCount)
}

func TestRowWithoutAnOwnerIsKeptAndDelaysNoOtherBucket(t *testing.T) {
	f := newFixtureAt(t, peerpb.ProtocolV4)
	f.putKeys("a", "b", "c")
	routingKey := f.getBucketScope().Key
	partSet{nil, routingKey, "", 1 << 60, legacyRows}.encodeKeys(1).setRow(f.store, []byte("unowned"))
	for i := range 20 {
		f.executeRequest(&pb.CreateBucketRequest{Bucket: fmt.Sprint("bucket-", i)})
	}
	f.runMigrationRound(MigrationLimits{WriteCount: 3, WriteSize: 1 << 20, ScanCount: 2})
	require.Len(t, f.readRecords()["legacy part"], 1)
	require.NoError(t, ScanBuckets(f.store, routing.FullSpan, func(bucket BucketSummary) {
		require.Equal(t, bucket.Key == routingKey, bucket.NeedsMigration, "bucket %s", bucket.Name)
	}))
}

func TestKeylessGarbageSurvivesTheMigrationAndDelaysASplit(t *testing.T) {
	f := newFixture(t)
	f.setFormatVersion1(true)
	uploadID := f.uploadParts(map[int32]string{1: "A", 2: "B"})
	f.executeRequest(&pb.AbortMultipartUploadRequest{Key: "k", UploadId: uploadID})
	f.setFormatVersion1(false)
	f.runMigrationRound(shortStepLimits)
	require.Empty(t, f.readRecords()["legacy part"])
	require.False(t, f.isOrderedByObjectKey())
	require.Equal(t, []string{"A", "B"}, f.listGarbageLocations())
	f.acknowledgeGarbage(f.fetchGarbage(0)...)
	f.requireOrderedRows()
	require.Equal(t, 1, f.moveToNewStore())
}

// sizedStore counts the bytes of its writes.
type sizedStore struct {
	kv.Transaction
	writtenSize int
}

func (s *sizedStore) Set(key, value []byte) {
	s.writtenSize += len(key) + len(value)
	s.Transaction.Set(key, value)
}

func (s *sizedStore) Delete(key []byte) {
	s.writtenSize += len(key)
	s.Transaction.Delete(key)
}

func TestStepsAreBoundedForTheLongestKeyAndUpload(t *testing.T) {
	f, key := newFixtureAt(t, peerpb.ProtocolV4), strings.Repeat("k", maxKeySize)
	f.store = f.store.(guardedStore).Store
	f.completeUpload(key, maxPartNumber)
	expected := f.exportVersions()
	store := &sizedStore{Transaction: f.store}
	f.store = store
	lastPart := &pb.GetObjectRequest{Key: key, PartNumber: maxPartNumber}
	f.runMigrationRound(longStepLimits, func() {
		const maxManifestSize = 7 * maxPartNumber
		require.Less(t, store.writtenSize, longStepLimits.WriteSize+maxManifestSize+4*maxKeySize)
		require.Len(t, f.executeRequest(lastPart).GetGetObject().Parts, 1)
		store.writtenSize = 0
	})
	f.requireOrderedRows()
	requireEqualMessages(t, expected[0], f.exportVersions()[0])
}

func TestBatchThatWasEncodedBeforeTheMigrationIsRepeated(t *testing.T) {
	f := newEmptyFixture(t)
	f.scope.ProtocolVersion = peerpb.ProtocolV4
	require.NoError(t, f.importSegment(newSegment(0, &pb.ObjectVersion{Key: "a"})))
	last := newLastSegment(1, newMultipartVersion("k", "v1"))
	require.ErrorIs(t, f.importSegment(last, f.finishMigration), pb.Error_UNAVAILABLE)
	require.NoError(t, f.importSegment(last))
	f.requireOrderedRows()
	require.Len(t, f.exportVersions(), 2)
}

func TestCanceledImportLeavesThePartsOfGarbageInEachEncoding(t *testing.T) {
	for stepCount := range 12 {
		f := newFixtureAt(t, peerpb.ProtocolV4)
		f.completeUpload("k", 2)
		f.deleteObject("k", "")
		require.NoError(t, f.importSegment(newSegment(0, newMultipartVersion("a", "v1"))))
		f.scope.ProtocolVersion = peerpb.ProtocolV5
		for range stepCount {
			f.applyMigration(f.planMigration(shortStepLimits))
		}
		require.NoError(t, f.importSegment(newSegment(1, newMultipartVersion("z", "v1"))))
		outdated := f.planMigration(shortStepLimits)
		require.True(t, f.cancelImport())
		f.applyMigration(outdated)
		f.completeUpload("z", 1)
		f.finishMigration()
		require.Len(t, f.readRecords()["part"], 4, "two of the garbage, and a part and a manifest of key z")
		require.Len(t, f.listGarbageLocations(), 2)
	}
}

func TestCompletionsExpireInAnyOrderOfKeys(t *testing.T) {
	const completionsPerRetention = 40
	for name, formatKey := range map[string]func(int) string{
		"ascending":  func(i int) string { return fmt.Sprint(10_000 + i) },
		"descending": func(i int) string { return fmt.Sprint(90_000 - i) },
	} {
		f := newFixture(t)
		for i := range 10 * completionsPerRetention {
			f.scope.Time += completionRetention / completionsPerRetention
			f.completeUpload(formatKey(i), 1)
		}
		actual := len(f.readRecords()["completion"])
		require.GreaterOrEqual(t, actual, completionsPerRetention, name)
		require.Less(t, actual, completionsPerRetention*5/4, name)
	}
}

func TestGarbageIDHasTheKeyOnlyIfTheRegionWasUpgradedAtItsCreation(t *testing.T) {
	f := newFixtureAt(t, peerpb.ProtocolV4)
	f.scope.IsRegionUpgraded = false
	f.putObject("k", "A")
	f.putObject("k", "B")
	first := f.fetchGarbage(0)[0]
	f.finishMigration()
	f.putObject("k", "C")
	f.evaluator.Flush(f.store)
	f.scope.IsRegionUpgraded = true
	f.putObject("k", "D")
	f.evaluator.Flush(f.store)
	f.scope.IsRegionUpgraded = false // As after a move to a cell that has had no grant.
	f.putObject("k", "E")

	records := f.fetchGarbage(1)
	var suffixes []string
	for _, record := range records {
		suffixes = append(suffixes, string(record.RecordId[recordIDSize:]))
	}
	require.Equal(t, []string{"", "", "k", "k"}, suffixes)
	require.Equal(t, first.RecordId, records[0].RecordId)

	positionID := records[2].RecordId[:recordIDSize:recordIDSize]
	f.acknowledgeGarbage(&pb.GarbageRecord{RecordId: append(positionID, "other"...)})
	require.EqualValues(t, 4, f.getUsage().GarbageRecordCount)
	for _, suffix := range []string{"\xff", strings.Repeat("k", maxKeySize+1)} {
		request := &pb.AcknowledgeGarbageRequest{RecordIds: [][]byte{append(positionID, suffix...)}}
		f.requireRejection(pb.Error_INVALID_ARGUMENT, request)
	}
	f.acknowledgeGarbage(records...)
	require.Equal(t, 2, f.moveToNewStore(), "the bucket record and the version")
}

func TestVerificationFindsALegacyPartAfterTheMigration(t *testing.T) {
	f := newFixture(t)
	f.evaluator.Flush(f.store)
	partSet{nil, f.getBucketScope().Key, "", 1, legacyRows}.encodeKeys(1).setRow(f.store, []byte("hidden"))
	require.ErrorIs(t, VerifyBuckets(f.store, routing.FullSpan, func(int64) {}), kv.ErrCorruption)
}

func TestReleaseOfABucketWithoutPartsIsMigrated(t *testing.T) {
	f := newFixtureAt(t, peerpb.ProtocolV4)
	f.putObject("k", "A")
	f.putObject("k", "B")
	request := &pb.ResolveLocationRequest{BucketId: f.bucketID, Key: "k", Location: []byte("A"), WriteDeadline: 1}
	f.runMigrationRound(shortStepLimits, func() {
		require.Equal(t, pb.ResolveLocationResponse_GARBAGE, f.executeRequest(request).GetResolveLocation().State)
	})
	f.requireOrderedRows()
}
