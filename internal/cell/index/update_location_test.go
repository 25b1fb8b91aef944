package index

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func newUpdate(expected, location string) *pb.UpdateObjectLocationRequest {
	return &pb.UpdateObjectLocationRequest{Key: "k", ExpectedLocation: []byte(expected), Location: []byte(location)}
}

func TestUpdateChangesOnlyLocationAndStorageClass(t *testing.T) {
	h := buildHistory(t, "put:A enable put:B put:C")
	h.scope.WallTime = h.scope.WallTime.Add(time.Hour)
	for versionID, location := range map[string]string{"null": "A", h.ids["v1"]: "B", "": "C"} {
		expected, update := h.getObject("k", versionID), newUpdate(location, "cold-"+location)
		update.VersionId, update.StorageClass = versionID, "GLACIER"
		require.Equal(t, expected.VersionId, h.executeRequest(update).GetUpdateObjectLocation().VersionId)
		expected.Location, expected.SystemMetadata = update.Location, &pb.SystemMetadata{StorageClass: "GLACIER"}
		requireEqualMessages(t, expected, h.getObject("k", versionID))
	}
	h.executeRequest(newUpdate("cold-C", "cold-C"))
	require.Equal(t, "GLACIER", h.getObject("k", "").SystemMetadata.StorageClass)
	require.EqualValues(t, 3, h.getUsage().GarbageBytes)
	require.Equal(t, []string{"A", "B", "C"}, h.listGarbageLocations())
}

func TestRejectedUpdateDiscardsOnlyAnUnreferencedLocation(t *testing.T) {
	h := buildHistory(t, "")
	h.requireRejection(pb.Error_NO_SUCH_KEY, newUpdate("A", "X"))
	h.executeRequest(&pb.PutObjectRequest{Key: "k", Location: []byte("A"), ContentType: "text/plain"})
	h.executeRequest(newUpdate("A", "B"))
	h.requireRejection(pb.Error_PRECONDITION_FAILED, newUpdate("A", "B"))
	h.requireRejection(pb.Error_PRECONDITION_FAILED, newUpdate("A", "Y"))
	h.requireRejection(pb.Error_INVALID_ARGUMENT, newUpdate("", "never-offered"))
	oversized := newUpdate("B", "Z")
	oversized.StorageClass = strings.Repeat("x", maxMetadataSize)
	h.requireRejection(pb.Error_METADATA_TOO_LARGE, oversized)
	require.Equal(t, []string{"A", "X", "Y", "Z"}, h.listGarbageLocations())
}

func TestUpdateReplacesOnePart(t *testing.T) {
	f := newFixture(t)
	parts := map[int32]string{1: "A", 3: "B", 7: "C"}
	f.executeRequest(newCompletion(f.uploadParts(parts), parts))
	expected := f.getObject("k", "")
	f.executeRequest(newUpdate("B", "D"))
	numbered := newUpdate("C", "E")
	numbered.PartNumber = 5
	f.requireRejection(pb.Error_PRECONDITION_FAILED, numbered)
	numbered.PartNumber = 7
	f.executeRequest(numbered)

	actual := f.executeRequest(&pb.GetObjectRequest{Key: "k", Range: &pb.ByteRange{}}).GetGetObject()
	requireEqualMessages(t, expected, actual.Object)
	require.Equal(t, "A D E", formatLocations(actual.Parts))
	require.Equal(t, []string{"B", "C"}, f.listGarbageLocations())
	require.EqualValues(t, 2*minPartSize, f.getUsage().GarbageBytes)
}
