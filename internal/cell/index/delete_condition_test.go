package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestEachDeleteConditionProtectsANewerUpload(t *testing.T) {
	f := newFixture(t)
	f.executeRequest(&pb.PutObjectRequest{Key: "k", Etag: "same"})
	expired := f.executeRequest(&pb.ListObjectsRequest{}).GetListObjects().Objects[0]
	f.scope.WallTime = f.scope.WallTime.Add(time.Millisecond)
	newer := f.executeRequest(&pb.PutObjectRequest{Key: "k", Etag: "same", Size: 1}).GetPutObject()

	batch := &pb.DeleteObjectsRequest{Objects: []*pb.ObjectIdentifier{
		{Key: "k", IfMatchSize: &expired.Size},
		{Key: "k", IfMatchLastModifiedMs: &expired.LastModifiedMs},
		{Key: "k", IfMatchWriteId: &expired.WriteId, IfMatch: "same"},
	}}
	for _, result := range f.executeRequest(batch).GetDeleteObjects().Results {
		require.ErrorIs(t, result.Error, pb.Error_PRECONDITION_FAILED)
	}
	matching := &pb.DeleteObjectRequest{
		Key:                   "k",
		IfMatchSize:           new(int64(1)),
		IfMatchLastModifiedMs: &newer.LastModifiedMs,
		IfMatchWriteId:        &newer.WriteId,
	}
	f.executeRequest(matching)
	f.requireRejection(pb.Error_NO_SUCH_KEY, matching)
}

func TestWriteIDsOfAKeyIncreaseWhateverTheClockDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, previousID := newFixture(t), int64(0)
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				actualID := f.executeRequest(newPut("k", "")).GetPutObject().WriteId
				require.Greater(t, actualID, previousID)
				require.Equal(t, actualID, f.getObject("k", "").WriteId)
				previousID = actualID
			},
			"delete": func(*rapid.T) { f.deleteObject("k", "") },
			"move":   func(*rapid.T) { f.moveToNewStore() },
			"set clock": func(t *rapid.T) {
				step := time.Duration(rapid.IntRange(-2000, 2000).Draw(t, "microseconds")) * time.Microsecond
				f.scope.WallTime = f.scope.WallTime.Add(step)
				f.scope.MinIdentifier = uint64(f.scope.WallTime.UnixMicro())
			},
		})
	})
}
