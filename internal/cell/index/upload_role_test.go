package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// cutOver leaves a standby that no writer has claimed.
func (f *fixture) cutOver() {
	f.setEarlierGarbage(pb.BucketStandby_WITHHOLD)
	f.setEarlierGarbage(pb.BucketStandby_DELIVER)
}

func TestUploadEndsWithTheRoleUnderWhichItBegan(t *testing.T) {
	// The upload begins at the first version, and the demotion and the promotion have the other two.
	const v5, v6 = peerpb.ProtocolV5, peerpb.ProtocolV6
	for _, versions := range [][3]uint32{{v6, v6, v6}, {v5, v6, v6}, {v5, v5, v6}} {
		f, parts := newFixtureAt(t, versions[0]), map[int32]string{1: "part"}
		for range 2 {
			id := f.uploadParts(parts)
			f.scope.ProtocolVersion = max(f.scope.ProtocolVersion, versions[1])
			f.cutOver()
			f.setEarlierGarbage(pb.BucketStandby_DROP)
			f.scope.ProtocolVersion = versions[2]
			f.executeRequest(newPromotion())
			f.moveToNewStore()
			f.requireRejection(pb.Error_NO_SUCH_UPLOAD, newCompletion(id, parts))
			f.requireRejection(pb.Error_NO_SUCH_UPLOAD,
				&pb.UploadPartRequest{Key: "k", UploadId: id, PartNumber: 2, Location: []byte("rejected")})
			f.executeRequest(&pb.AbortMultipartUploadRequest{Key: "k", UploadId: id})
			require.Equal(t, []string{"rejected"}, f.listGarbageLocations())
			f.acknowledgeGarbage(f.fetchGarbage(0)...)
		}
		f.executeRequest(newCompletion(f.uploadParts(parts), parts))
	}
}

func TestUploadOfAPromotedBucketSurvivesTheUpgrade(t *testing.T) {
	f, parts := newFixtureAt(t, peerpb.ProtocolV5), map[int32]string{1: "part"}
	f.executeRequest(newDemotion())
	f.executeRequest(newPromotion())
	id := f.uploadParts(parts)
	f.scope.ProtocolVersion = peerpb.ProtocolV6
	f.executeRequest(newCompletion(id, parts))
}

func TestAbortInAStandbyFreesNoLocationOfTheNewOwner(t *testing.T) {
	for _, deletesBucket := range []bool{false, true} {
		f := newFixture(t)
		f.putObject("k", "shared")
		earlyID := f.uploadParts(map[int32]string{1: "shared", 2: "own"})
		lateID := f.uploadParts(map[int32]string{1: "shared"})
		f.cutOver()
		f.executeRequest(&pb.AbortMultipartUploadRequest{Key: "k", UploadId: earlyID})
		f.setEarlierGarbage(pb.BucketStandby_DROP) // A writer claims the standby.
		if f.deleteInStandby("k", "null"); deletesBucket {
			f.executeRequest(&pb.DeleteBucketRequest{})
		} else {
			f.executeRequest(&pb.AbortMultipartUploadRequest{Key: "k", UploadId: lateID})
		}
		require.Equal(t, []string{"own"}, f.listGarbageLocations())
	}
}

func TestAbortAfterCanceledCutoversFreesTheParts(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("g")
	cancelCutover := func(garbage ...pb.BucketStandby_EarlierGarbage) {
		writerID := uint64(0)
		for _, value := range garbage {
			demotion := newDemotion()
			demotion.IfWriterId, demotion.Standby.EarlierGarbage, writerID = writerID, value, testWriterID
			f.executeRequest(demotion)
		}
		f.executeRequest(newPromotion())
	}
	ids := []string{f.uploadParts(map[int32]string{1: "before a claim"})}
	cancelCutover(pb.BucketStandby_WITHHOLD)
	cancelCutover(pb.BucketStandby_WITHHOLD, pb.BucketStandby_DELIVER, pb.BucketStandby_DROP)
	f.putObject("k", "shared")
	ids = append(ids, f.uploadParts(map[int32]string{1: "shared", 2: "own"}))
	cancelCutover(pb.BucketStandby_WITHHOLD)
	cancelCutover(pb.BucketStandby_WITHHOLD, pb.BucketStandby_DELIVER)
	f.mergeAll()
	for _, id := range ids {
		f.executeRequest(&pb.AbortMultipartUploadRequest{Key: "k", UploadId: id})
	}
	require.Equal(t, []string{"own"}, f.listGarbageLocations())
}
