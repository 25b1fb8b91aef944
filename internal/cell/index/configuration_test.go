package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func (f *fixture) exportConfiguration() *pb.BucketConfiguration {
	f.evaluator.Flush(f.store)
	export, err := OpenExport(f.store, routing.SingleKeySpan(f.getBucketScope().Key), testAccount, testBucket)
	require.NoError(f.t, err)
	return export.NewPage().Configuration
}

// newSegmentWithASetting has an unknown field in place of a setting that no code of the package names.
func newSegmentWithASetting() *pb.ImportSegment {
	segment := newLastSegment(0)
	segment.Configuration = addUnknownField(&pb.BucketConfiguration{Revision: 1 << 60})
	return segment
}

func TestEachChangeOfTheConfigurationRaisesItsRevision(t *testing.T) {
	f := newFixture(t)
	var previous uint64
	requireChange := func(expected pb.Bucket_Versioning) {
		actual := f.exportConfiguration()
		require.Equal(t, expected, actual.Versioning)
		require.Greater(t, actual.Revision, previous)
		previous = actual.Revision
	}
	requireEqualMessages(t, &pb.BucketConfiguration{}, f.exportConfiguration())
	f.enableVersioning()
	requireChange(pb.Bucket_ENABLED)
	f.enableVersioning()
	require.Equal(t, previous, f.exportConfiguration().Revision)
	earlier := f.copyState()
	f.suspendVersioning()
	requireChange(pb.Bucket_SUSPENDED)
	f.restoreWithSettings(earlier)
	requireChange(pb.Bucket_ENABLED)
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.executeRequest(&pb.CreateBucketRequest{})
	requireEqualMessages(t, &pb.BucketConfiguration{}, f.exportConfiguration())
	f.restoreWithSettings(earlier)
	requireChange(pb.Bucket_ENABLED)
}

func TestVersioningFromBeforeTheUpgradeIsTheConfiguration(t *testing.T) {
	f := newFixture(t)
	f.scope.ProtocolVersion = configurationProtocolVersion - 1
	f.enableVersioning()
	require.NotContains(t, f.readRecords(), "configuration")
	earlier := f.copyState()

	f.scope.ProtocolVersion = peerpb.CurrentProtocol
	requireEqualMessages(t, &pb.BucketConfiguration{Versioning: pb.Bucket_ENABLED}, f.exportConfiguration())
	f.suspendVersioning()
	f.restoreWithSettings(earlier)
	require.Equal(t, pb.Bucket_ENABLED, f.exportConfiguration().Versioning)
}

func TestImportRestoreAndExportCopyTheWholeConfiguration(t *testing.T) {
	f, segment := newEmptyFixture(t), newSegmentWithASetting()
	expected := ExtractFurtherSettings(segment.Configuration)
	requireSetting := func(versioning pb.Bucket_Versioning) {
		actual := f.exportConfiguration()
		requireEqualMessages(t, expected, ExtractFurtherSettings(actual))
		require.Equal(t, versioning, actual.Versioning)
		require.Less(t, actual.Revision, segment.Configuration.Revision)
	}
	require.NoError(t, f.importSegment(segment))
	requireSetting(pb.Bucket_ENABLED)
	f.suspendVersioning()
	f.moveToNewStore()
	requireSetting(pb.Bucket_SUSPENDED)

	earlier := f.copyState()
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.executeRequest(&pb.CreateBucketRequest{})
	require.Nil(t, ExtractFurtherSettings(f.exportConfiguration()))
	f.restoreWithSettings(earlier)
	requireSetting(pb.Bucket_SUSPENDED)
	require.NoError(t, f.importSegment(newLastSegment(0, &pb.ObjectVersion{Key: "k"})))
	requireSetting(pb.Bucket_ENABLED)
}

func TestImportRefusesASettingThatTheCellCannotStore(t *testing.T) {
	f, segment := newEmptyFixture(t), newSegmentWithASetting()
	require.ErrorIs(t, ValidateSegment(segment), pb.Error_NOT_IMPLEMENTED)
	f.scope.ProtocolVersion = configurationProtocolVersion - 1
	require.ErrorIs(t, f.importSegment(segment), pb.Error_NOT_IMPLEMENTED)

	segment.Configuration = &pb.BucketConfiguration{Versioning: pb.Bucket_SUSPENDED}
	require.ErrorContains(t, ValidateSegment(segment), "configuration.versioning is SUSPENDED, expected")
}

func TestVerificationComparesTheConfigurationWithTheBucketRecord(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	f.evaluator.Flush(f.store)
	for value, expected := range map[string]error{"": kv.ErrCorruption, "\xff": ErrCorrupt} {
		f.store.Set(configurationLayout.encodeKey(f.getBucketScope().Key), []byte(value))
		require.ErrorIs(t, VerifyBuckets(f.store, routing.FullSpan, func(int64) {}), expected)
	}
}
