package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

var longClass = strings.Repeat("x", maxCountedClassNameSize+1)

// oneRowLimits let a step count one row.
var oneRowLimits = MigrationLimits{WriteCount: 8, WriteSize: 1 << 20, ScanCount: classCountCost}

func (f *splitFixture) countAllClassRows() {
	for _, cell := range f.cells {
		cell.scope.ProtocolVersion = f.scope.ProtocolVersion
		cell.runMigrationRound(longStepLimits)
	}
}

func (f *fixture) countUnmigratedBuckets() (count int) {
	f.evaluator.Flush(f.store)
	require.NoError(f.t, ScanBuckets(f.store, routing.FullSpan, func(bucket BucketSummary) {
		if bucket.NeedsMigration {
			count++
		}
	}))
	return count
}

func TestClassesBeyondTheLimitsOfTheRecordAreCountedFromProtocolVersion6(t *testing.T) {
	for classCount, lastClass := range map[int]string{maxCountedClassCount: "one more", 0: longClass} {
		f := newFixtureAt(t, peerpb.ProtocolV5)
		for i := range classCount {
			f.putInClass(fmt.Sprint(i), fmt.Sprintf("%0*d", maxCountedClassNameSize, i), 1)
		}
		f.requireExactClasses()
		f.putInClass("last", lastClass, 1)
		require.True(t, f.planMigration(longStepLimits).IsEmpty())
		require.Equal(t, 1, f.countUnmigratedBuckets())

		f.scope.ProtocolVersion = peerpb.ProtocolV6
		f.runMigrationRound(longStepLimits)
		require.Zero(t, f.countUnmigratedBuckets())
		f.moveToNewStore()
		f.requireExactClasses()
		scanned := f.executeRequest(&pb.ScanBucketsRequest{}).GetScanBuckets().Buckets[0]
		require.Len(t, scanned.Usage.StorageClasses, classCount+1)

		f.deleteAllVersions()
		require.NotContains(t, f.readRecords(), "class row")
		f.putInClass("k", "cold", 1)
		f.requireExactClasses()
	}
}

func TestClassRowsAreCountedDuringWrites(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		f.putInClass("long", longClass, 1)
		for range rapid.IntRange(0, 20).Draw(t, "earlier change count") {
			f.changeClasses(t)
		}
		earlier := f.copyState()
		for range rapid.IntRange(0, 12).Draw(t, "step count") {
			step := f.planMigration(oneRowLimits)
			for range rapid.IntRange(1, 2).Draw(t, "application count") {
				f.changeClasses(t)
				f.applyMigration(step)
			}
			if !f.getUsageWithClasses().LacksStorageClasses() {
				f.requireExactClasses()
			}
		}
		f.runMigrationRound(longStepLimits)
		f.requireExactClasses()
		f.restoreFrom(earlier)
		f.runMigrationRound(longStepLimits)
		f.requireExactClasses()
	})
}

func TestClassRowsAreCountedAgainAfterSplitsMergesAndRepairs(t *testing.T) {
	f := newSplitFixture(t)
	for i := range 3 * maxClassRowsPerStep {
		f.putInClass(fmt.Sprintf("%03d", i), fmt.Sprint("class-", i%(2*maxClassRowsPerStep)), int64(i))
	}
	for _, change := range []func(){
		func() {},
		func() { f.splitAt("100") },
		func() { f.splitAt("010", "020") }, // The second split precedes the count.
		f.mergeAll,
		func() {
			earlier := f.cells[0].copyState()
			f.splitAt("050")
			f.recoverCell(0, earlier)
			f.repairPartitions()
		},
	} {
		change()
		if !f.getUsageWithClasses().LacksStorageClasses() {
			f.requireExactClasses()
		}
		f.countAllClassRows()
		f.requireExactClasses()
		f.putInClass("150", longClass, 7)
		f.requireExactClasses()
	}
}

func TestImportedClassesBeyondTheLimitsOfTheRecordAreCounted(t *testing.T) {
	f := newEmptyFixture(t)
	for i, class := range []string{longClass, "cold"} {
		segment := newSegment(i, &pb.ObjectVersion{
			Key: fmt.Sprint(i), Size: 1, Location: fmt.Append(nil, i),
			SystemMetadata: &pb.SystemMetadata{StorageClass: class},
		})
		segment.IsLast = i == 1
		require.NoError(t, f.importSegment(segment))
		f.runMigrationRound(longStepLimits)
	}
	f.requireExactClasses()
}

func TestReplyHasAllClassesOrNone(t *testing.T) {
	f := newFixture(t)
	for i := range maxPageSize + 1 {
		f.putInClass(fmt.Sprint(i), fmt.Sprint(i), 1)
	}
	f.runMigrationRound(longStepLimits)
	require.True(t, f.getUsageWithClasses().LacksStorageClasses())
	f.deleteObject("0", "")
	f.requireExactClasses()
}
