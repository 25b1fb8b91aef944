package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestRepeatedPutVersionRevivesNoRemovedVersion(t *testing.T) {
	for name, version := range map[string]*pb.ObjectVersion{
		"write ID":        {VersionId: "foreign", WriteId: 7},
		"time":            {VersionId: "foreign", LastModifiedMs: fixtureTimeMs},
		"only version ID": {VersionId: "foreign"},
		"null":            {VersionId: "null", WriteId: 7},
		"null with time":  {VersionId: "null", LastModifiedMs: fixtureTimeMs},
		"delete marker":   {VersionId: "foreign", WriteId: 7, DeleteMarker: true},
	} {
		f := newSplitFixture(t)
		f.enableVersioning()
		countVersions := func() int64 { return f.getUsage().ObjectCount + f.getUsage().DeleteMarkerCount }
		version.Key = "k"
		request := &pb.PutVersionRequest{Version: version, AllowMissingLocations: true}
		f.putVersion(request)
		f.deleteObject("k", version.VersionId)
		f.splitAt("g")
		f.requireRejection(pb.Error_PRECONDITION_FAILED, request)
		require.Zero(t, countVersions(), name)

		request.AllowDeleted = true
		require.False(t, f.putVersion(request).IsSuperseded, name)
		request.AllowDeleted = false
		require.False(t, f.putVersion(request).IsSuperseded, name)
		require.EqualValues(t, 1, countVersions(), name)
	}
}

func TestSupersededVersionStaysAbsentAfterTheDeletionOfItsSuccessor(t *testing.T) {
	f := newFixture(t)
	f.putObject("k", "successor")
	writeID := f.putVersion(newVersionPut("null", 7, "A")).WriteId
	f.deleteObject("k", "")
	f.requireRejection(pb.Error_PRECONDITION_FAILED, newVersionPut("null", 7, "A"))
	require.False(t, f.putVersion(newVersionPut("null", writeID+1, "B")).IsSuperseded)
}

func TestStandbyAndLaterBucketStoreARemovedVersion(t *testing.T) {
	f, request := newFixture(t), newVersionPut("null", 7, "A")
	for range 2 {
		require.False(t, f.putVersion(request).IsSuperseded)
		f.deleteObject("k", "")
		f.executeRequest(&pb.DeleteBucketRequest{})
		f.executeRequest(&pb.CreateBucketRequest{})
	}
	f.putVersion(request)
	f.deleteObject("k", "")
	f.executeRequest(newDemotion())
	request.StandbyWriterId = testWriterID
	require.False(t, f.putVersion(request).IsSuperseded)
}
