package index

import (
	"maps"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestEveryRecordKindIsComplete(t *testing.T) {
	for _, kind := range recordKinds {
		for field, value := range reflect.ValueOf(*kind).Fields() {
			require.False(t, value.IsZero(), "kind %q lacks %s", kind.name, field.Name)
		}
		require.LessOrEqual(t, kind.minProtocolVersion, peerpb.CurrentProtocol, kind.name)
	}
}

func TestEveryKeyspaceHasARecordKind(t *testing.T) {
	var expected []keyspace
	for space := bucketKeyspace; space < endOfKeyspaces; space++ {
		expected = append(expected, space)
	}
	require.Equal(t, expected, Keyspaces())
}

// recordsByKind maps the name of a kind, and then a storage key, to a value.
type recordsByKind map[string]map[string]string

func (f *fixture) readRecords() recordsByKind {
	f.evaluator.Flush(f.store)
	records := recordsByKind{}
	require.NoError(f.t, kv.Scan(f.store, kv.AllKeys(), func(key, value []byte) error {
		name := findRecordKind(key).name
		if records[name] == nil {
			records[name] = map[string]string{}
		}
		records[name][string(key)] = string(value)
		return nil
	}))
	return records
}

// populateBucket writes every kind of record that an existing bucket can have, all for the object key "k".
func populateBucket(t *testing.T, protocolVersion uint32) *fixture {
	f, parts := newEmptyFixture(t), map[int32]string{1: "part"}
	f.scope.ProtocolVersion = protocolVersion
	segment := newLastSegment(0, &pb.ObjectVersion{Key: "k", VersionId: "foreign", Location: []byte("A")})
	segment.RequestId = "request"
	require.NoError(t, f.importSegment(segment))
	f.executeRequest(newCompletion(f.uploadParts(parts), parts))
	for range maxExpiredPerCompletion + 1 { // The cursor of the completions is stored from then on.
		completed := f.executeRequest(newCompletion(f.uploadParts(parts), parts)).GetCompleteMultipartUpload()
		f.deleteObject("k", completed.VersionId)
	}
	f.acknowledgeGarbage(f.fetchGarbage(0)...)
	if protocolVersion >= changeFeedProtocolVersion {
		f.executeRequest(&pb.PutBucketChangeFeedRequest{Enabled: true})
	}
	f.uploadParts(map[int32]string{1: "open"})
	f.deleteObject("k", f.putObject("k", "B"))
	require.Len(t, f.fetchGarbage(0), 1)
	require.NoError(t, f.applyRestoreStep(f.newRestore(f.copyState()), RestoreStep{}))
	MarkRestoreInherited(f.store, f.getBucketScope().Key, f.scope.WallTime)
	return f
}

// populateMigratingBucket returns a bucket whose migration has renamed one row.
func populateMigratingBucket(t *testing.T) *fixture {
	f := populateBucket(t, peerpb.ProtocolV4)
	f.scope.ProtocolVersion = peerpb.ProtocolV5
	for range 2 {
		f.applyMigration(f.planMigration(shortStepLimits))
	}
	return f
}

// populateOverflowRows returns the records of a bucket that has outgrown its bucketRecord.
func populateOverflowRows(t *testing.T) recordsByKind {
	f := newFeedFixture(t)
	for i := range maxInlineEntryCount {
		f.splitAt(strconv.Itoa(i))
	}
	f.mergeAll()
	f.putInClass("k", longClass, 1)
	f.countAllClassRows()
	cell, _ := f.findPartition("")
	return cell.readRecords()
}

// forEachEncoding runs test for a bucket with each rowEncoding.
func forEachEncoding(t *testing.T, test func(*testing.T, *fixture)) {
	t.Run("legacy", func(t *testing.T) { test(t, populateBucket(t, peerpb.ProtocolV4)) })
	t.Run("mixed", func(t *testing.T) { test(t, populateMigratingBucket(t)) })
	t.Run("ordered", func(t *testing.T) { test(t, populateBucket(t, peerpb.ProtocolV5)) })
}

func (f *fixture) deleteAllVersions() {
	for _, listed := range f.executeRequest(&pb.ListObjectVersionsRequest{}).GetListObjectVersions().Versions {
		f.deleteObject(listed.Key, listed.VersionId)
	}
}

func TestEachRecordKindIsWrittenFromItsProtocolVersion(t *testing.T) {
	for protocolVersion := peerpb.MinCellProtocol; protocolVersion <= peerpb.CurrentProtocol; protocolVersion++ {
		importing := newEmptyFixture(t)
		importing.scope.ProtocolVersion = protocolVersion
		require.NoError(t, importing.importSegment(newSegment(0, &pb.ObjectVersion{Key: "k", Location: []byte("A")})))
		records := importing.readRecords()
		maps.Copy(records, populateBucket(t, protocolVersion).readRecords())
		if protocolVersion >= orderedRowsProtocolVersion {
			maps.Copy(records, populateMigratingBucket(t).readRecords())
			split := newSplitFixture(t)
			split.enableVersioning()
			split.splitAt("k")
			maps.Copy(records, split.cells[1].readRecords())
		}
		if protocolVersion >= peerpb.ProtocolV6 {
			maps.Copy(records, populateOverflowRows(t))
		}
		for _, kind := range recordKinds {
			require.Equal(t, kind.minProtocolVersion <= protocolVersion, len(records[kind.name]) > 0,
				"kind %q at protocol version %d; extend populateBucket for a new kind", kind.name, protocolVersion)
		}
	}
}

func TestOrderOfEachRecordKindMatchesItsKeys(t *testing.T) { forEachEncoding(t, checkOrderOfKinds) }

func checkOrderOfKinds(t *testing.T, f *fixture) {
	recordsWithoutKey := []keyOrder{perPartition, perStream, inFirstPartition, replacedByMigration}
	records, routingKey := f.readRecords(), f.getBucketScope().Key
	for _, kind := range recordKinds {
		for key := range records[kind.name] {
			space, actual := kind.layout.keyspace, keyOrder(0)
			if key == string(append(encodeKeyPrefix(space, routingKey, 0), "k"...)) {
				actual = byObjectKey
			} else if encodeShiftedRange(space, routingKey, "k", "k\x00").Contains([]byte(key)) {
				actual = byShiftedKey
			}
			objectKey, err := kind.decodeObjectKey([]byte(key))
			require.NoError(t, err)
			if actual == 0 {
				require.Contains(t, recordsWithoutKey, kind.order, kind.name)
				require.Empty(t, objectKey, kind.name)
			} else {
				require.Equal(t, actual, kind.order, kind.name)
				require.Equal(t, "k", string(objectKey), kind.name)
			}
		}
	}
}

func TestBucketDeletionTreatsEachRecordKindAsItsRuleSays(t *testing.T) {
	forEachEncoding(t, checkDeletionRules)
}

func checkDeletionRules(t *testing.T, f *fixture) {
	f.scope.BackupStartTime = f.scope.WallTime.Add(time.Second) // Otherwise the restore excludes a deletion.
	f.requireRejection(pb.Error_BUCKET_NOT_EMPTY, &pb.DeleteBucketRequest{})
	f.deleteAllVersions()
	before := f.readRecords()
	f.executeRequest(&pb.DeleteBucketRequest{})
	after := f.readRecords()
	for _, kind := range recordKinds {
		for key, value := range before[kind.name] {
			remaining, isFound := after[kind.name][key]
			require.Equal(t, kind.onDeletion == keptOnDeletion, isFound && remaining == value, kind.name)
		}
	}
}

func TestRestoreReadsOnlyTheRestoredRanges(t *testing.T) { forEachEncoding(t, checkRestoredRanges) }

func checkRestoredRanges(t *testing.T, f *fixture) {
	f.scope.BackupStartTime = f.scope.WallTime.Add(time.Second) // Otherwise the restore excludes a deletion.
	f.suspendVersioning()                                       // It stores the configuration at protocol version 5.
	f.enableVersioning()
	expected, earlier := f.exportVersions(), newEmptyFixture(t)
	for _, bounds := range ListRestoredRanges(routing.SingleKeySpan(f.getBucketScope().Key)) {
		require.NoError(t, kv.Scan(f.store, bounds, func(key, value []byte) error {
			earlier.store.Set(key, value)
			return nil
		}))
	}
	f.deleteAllVersions()
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.restoreFrom(earlier)
	requireEqualMessages(t, newSegment(0, expected...), newSegment(0, f.exportVersions()...))
	require.Equal(t, f.scope.SupportsProtocol(peerpb.ProtocolV5), earlier.readRecords()["configuration"] != nil)
	require.NotContains(t, earlier.readRecords(), "garbage chunk")
}

func TestCanceledImportLeavesOnlyTheBucketRecord(t *testing.T) {
	f := newEmptyFixture(t)
	require.NoError(t, f.importSegment(newSegment(0, newMultipartVersion("k", "v2"), newMultipartVersion("k", "v1"))))
	require.True(t, f.cancelImport())
	require.Equal(t, []string{"bucket"}, slices.Collect(maps.Keys(f.readRecords())))
}

func TestRecordCountAddsUpTheKinds(t *testing.T) {
	f := populateBucket(t, peerpb.CurrentProtocol)
	f.evaluator.Flush(f.store)
	var actual int64
	addBucket := func(bucket BucketSummary) { actual += bucket.RecordCount }
	require.NoError(t, ScanBuckets(f.store, routing.FullSpan, addBucket))
	require.EqualValues(t, 5, actual, "two versions, an upload, its part and a garbage record")
}
