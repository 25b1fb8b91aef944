package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

var (
	generateClass    = rapid.SampledFrom([]string{"", "STANDARD", "GLACIER", "cold"})
	generateClassKey = rapid.SampledFrom([]string{"a", "b", "c", "d", "e"})
)

func (f *fixture) putInClass(key, class string, size int64) {
	f.executeRequest(&pb.PutObjectRequest{
		Key: key, Size: size, Location: fmt.Append(nil, "location-", f.getUsage()),
		SystemMetadata: &pb.SystemMetadata{StorageClass: class},
	})
}

func (f *fixture) listAllVersions() (versions []*pb.ObjectSummary) {
	for request := (&pb.ListObjectVersionsRequest{IncludeDetails: true}); ; {
		page := f.executeRequest(request).GetListObjectVersions()
		if versions = append(versions, page.Versions...); !page.IsTruncated {
			return versions
		}
		request.KeyMarker, request.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	}
}

// requireExactClasses compares the usage with a listing.
func (f *fixture) requireExactClasses() {
	expected := &pb.GetBucketUsageResponse{}
	for _, listed := range f.listAllVersions() {
		counted := &pb.StorageClassUsage{StorageClass: listed.StorageClass, ObjectCount: 1, ObjectBytes: listed.Size}
		if !listed.IsLatest {
			counted = &pb.StorageClassUsage{
				StorageClass: listed.StorageClass, NoncurrentVersionCount: 1, NoncurrentVersionBytes: listed.Size,
			}
		}
		if !listed.DeleteMarker {
			expected.AddPartition(&pb.GetBucketUsageResponse{StorageClasses: []*pb.StorageClassUsage{counted}})
		}
	}
	actual := &pb.GetBucketUsageResponse{StorageClasses: f.getUsageWithClasses().StorageClasses}
	requireEqualMessages(f.t, expected, actual)
}

// changeClasses makes one random change of a version.
func (f *fixture) changeClasses(t *rapid.T) {
	versions, kind := f.listAllVersions(), rapid.IntRange(0, 7).Draw(t, "change")
	switch {
	case kind < 3 || len(versions) == 0:
		size := rapid.Int64Range(0, 3).Draw(t, "size")
		f.putInClass(generateClassKey.Draw(t, "key"), generateClass.Draw(t, "class"), size)
	case kind == 3:
		f.deleteObject(generateClassKey.Draw(t, "key"), "")
	case kind == 4:
		f.executeRequest(&pb.PutBucketVersioningRequest{Enabled: rapid.Bool().Draw(t, "enabled")})
	default:
		target := rapid.SampledFrom(versions).Draw(t, "version")
		if kind == 5 || target.DeleteMarker {
			f.deleteObject(target.Key, target.VersionId)
			return
		}
		f.executeRequest(&pb.UpdateObjectLocationRequest{
			Key: target.Key, VersionId: target.VersionId, StorageClass: generateClass.Draw(t, "class"),
			ExpectedLocation: target.Details.Location, Location: target.Details.Location,
		})
	}
}

func TestClassesOfAnUpgradedBucketAreCountedDuringWrites(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := newFixtureAt(t, peerpb.ProtocolV4)
		for range rapid.IntRange(0, 20).Draw(t, "earlier change count") {
			f.changeClasses(t)
		}
		require.Empty(t, f.getUsageWithClasses().StorageClasses)
		f.scope.ProtocolVersion = peerpb.ProtocolV5
		earlier := f.copyState()
		for range rapid.IntRange(0, 12).Draw(t, "step count") {
			step := f.planMigration(MigrationLimits{WriteCount: 8, WriteSize: 1 << 20, ScanCount: classCountCost})
			for range rapid.IntRange(1, 2).Draw(t, "application count") {
				f.changeClasses(t)
				f.applyMigration(step)
			}
			if !f.getUsageWithClasses().LacksStorageClasses() {
				f.requireExactClasses()
			}
		}
		f.finishMigration()
		f.requireExactClasses()
		f.restoreFrom(earlier)
		f.moveToNewStore()
		f.requireExactClasses()
		require.NoError(t, VerifyBuckets(f.store, routing.FullSpan, func(int64) {}))
	})
}

func TestClassesAreExactAcrossSplitsAndMerges(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := newSplitFixture(t)
		changeSome := func() {
			for range rapid.IntRange(0, 6).Draw(t, "change count") {
				f.changeClasses(t)
			}
			f.requireExactClasses()
		}
		for _, boundary := range []string{"d", "b"} {
			changeSome()
			split, err := f.beginSplit(boundary)
			require.NoError(t, err)
			changeSome()
			require.NoError(t, f.countRecords(split))
			changeSome()
			require.NoError(t, f.finishSplit(split))
			f.moveSpan(f.findSpan(toPosition(boundary)), f.cells[1])
			f.requireExactRecords()
		}
		changeSome()
		f.mergeAll()
		changeSome()
		f.requireExactRecords()
	})
}

func TestImportedClassesAreCountedAtEachStageOfAnUpgrade(t *testing.T) {
	for upgradeIndex := range 4 {
		f := newFixtureAt(t, peerpb.ProtocolV4)
		for i, class := range []string{"cold", "STANDARD", "", "cold"} {
			if i == upgradeIndex {
				f.finishMigration()
			}
			segment := newSegment(i, &pb.ObjectVersion{
				Key: fmt.Sprint(i), Size: 1 << i, Location: fmt.Append(nil, i),
				SystemMetadata: &pb.SystemMetadata{StorageClass: class},
			})
			segment.IsLast = i == 3
			require.NoError(t, f.importSegment(segment))
		}
		require.Equal(t, upgradeIndex > 0, f.getUsageWithClasses().LacksStorageClasses())
		f.finishMigration()
		f.requireExactClasses()
	}
}

func TestSplitWaitsForTheCountOfClasses(t *testing.T) {
	whole := newFixtureAt(t, peerpb.ProtocolV4)
	for i := range 8 {
		whole.putInClass(fmt.Sprint(i), "cold", 1)
	}
	whole.scope.ProtocolVersion = peerpb.ProtocolV5
	for range 2 {
		whole.applyMigration(whole.planMigration(MigrationLimits{WriteCount: 8, WriteSize: 1 << 20, ScanCount: 1}))
	}
	require.True(t, whole.isOrderedByObjectKey())
	newSplitFixtureFrom(whole).requireSplitRefusal(pb.Error_UNAVAILABLE, "migration")
}

func TestSumLacksClassesIfAPartitionDoes(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("g", "p")
	f.putInClass("a", "cold", 1)
	f.putInClass("h", longClass, 1)
	f.putInClass("z", "cold", 1)
	require.True(t, f.getUsageWithClasses().LacksStorageClasses())
}

func TestOneClassAddsNoCounterToTheRecord(t *testing.T) {
	measureRecord := func(class string) int {
		f := newFixture(t)
		f.putInClass("k", class, 1<<30)
		f.evaluator.Flush(f.store)
		var bucket bucketReader
		require.NoError(t, bucket.loadRecord(f.store, testBucketKey.Start()))
		require.Equal(t, classBreakdown{first: class}, bucket.usage.classes)
		return len(bucket.encode(nil))
	}
	require.Equal(t, measureRecord("")+2, measureRecord("STANDARD"))
}
