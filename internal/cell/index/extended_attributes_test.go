package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

// importExtendedAttributes bypasses the validation, which refuses the unknown field that stands for an attribute.
func (f *fixture) importExtendedAttributes(extended *pb.ExtendedAttributes, versions ...*pb.ObjectVersion) {
	segment, rows := f.addRoutineOptions(newLastSegment(0, versions...)), &sortedRows{t: f.t}
	opened, err := OpenImport(f.store, f.getBucketScope(), segment, rows)
	require.NoError(f.t, err)
	for _, imported := range versions {
		imported.ExtendedAttributes = extended
		require.NoError(f.t, opened.encoder.addVersion(imported))
	}
	opened.encoder.isComplete = true
	opened.Close()
	require.NoError(f.t, f.evaluator.CheckImport(f.store, opened))
	require.NoError(f.t, f.evaluator.CommitImport(f.getBucketScope(), opened))
	require.NoError(f.t, rows.sets.ApplyTo(f.store))
}

func TestExtendedAttributesSurviveEveryChangeOfTheirVersion(t *testing.T) {
	f, extended := newEmptyFixture(t), addUnknownField(&pb.ExtendedAttributes{})
	f.importExtendedAttributes(extended,
		&pb.ObjectVersion{Key: "k", VersionId: "v1", Location: []byte("A")},
		&pb.ObjectVersion{Key: "marker", VersionId: "d1", DeleteMarker: true})
	f.executeRequest(&pb.PutObjectTaggingRequest{Key: "k", Tags: buildTags(1)})
	update := newUpdate("A", "B")
	update.StorageClass = "COLD"
	f.executeRequest(update)
	for _, key := range []string{"k", "marker"} {
		f.deleteObject(key, f.putObject(key, ""))
	}
	earlier := f.copyState()
	f.deleteAllVersions()
	f.restoreFrom(earlier)

	exported := f.exportVersions()
	require.Len(t, exported, 2)
	for _, actual := range exported {
		requireEqualMessages(t, extended, actual.ExtendedAttributes)
	}
	require.Len(t, f.getObject("k", "").Tags, 1)
	require.Equal(t, "COLD", f.executeRequest(&pb.ListObjectsRequest{}).GetListObjects().Objects[0].StorageClass)
}

func TestEmptyExtendedAttributesTakeNoByte(t *testing.T) {
	readRecords := func(extended *pb.ExtendedAttributes) recordsByKind {
		f := newEmptyFixture(t)
		require.NoError(t, f.importSegment(newLastSegment(0,
			&pb.ObjectVersion{Key: "k", ExtendedAttributes: extended},
			&pb.ObjectVersion{Key: "marker", DeleteMarker: true, ExtendedAttributes: extended})))
		return f.readRecords()
	}
	require.Equal(t, readRecords(nil), readRecords(&pb.ExtendedAttributes{}))
}

func TestImportRefusesAnAttributeThatTheCellCannotStore(t *testing.T) {
	f, imported := newEmptyFixture(t), &pb.ObjectVersion{
		Key: "k", ExtendedAttributes: addUnknownField(&pb.ExtendedAttributes{}),
	}
	require.ErrorContains(t, f.importSegment(newLastSegment(0, imported)), "this version does not support it")
	f.scope.ProtocolVersion = extendedAttributeProtocolVersion - 1
	require.ErrorContains(t, f.importSegment(newLastSegment(0, imported)), "needs protocol version 5")
}
