package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const testWriterID = 7

func newDemotion() *pb.PutBucketStandbyRequest {
	return &pb.PutBucketStandbyRequest{Standby: &pb.BucketStandby{WriterId: testWriterID, Source: "west"}}
}

func newPromotion() *pb.PutBucketStandbyRequest {
	return &pb.PutBucketStandbyRequest{IfWriterId: testWriterID}
}

func (f *fixture) deleteInStandby(key, versionID string) {
	f.executeRequest(&pb.DeleteObjectRequest{Key: key, VersionId: versionID, StandbyWriterId: testWriterID})
}

func (f *fixture) getStandby() *pb.GetBucketStandbyResponse {
	return f.executeRequest(&pb.GetBucketStandbyRequest{}).GetGetBucketStandby()
}

func TestStandbyRefusesEveryMutationWithoutItsWriterID(t *testing.T) {
	exemptMethods := []string{
		"PutBucketStandby", "CreateBucket", "DeleteBucket", "AbortMultipartUpload", "PutBucketChangeFeed",
		"HoldGarbage",
	}
	standby := bucketRecord{sharedFields: sharedFields{standbyWriterID: testWriterID}}
	for _, request := range listEmptyRequests(t) {
		if findMethod(request).evaluate == nil {
			continue
		}
		if standby.checkStandbyWriter(request) == nil {
			require.Contains(t, exemptMethods, request.Method())
		}
		message := request.Message().ProtoReflect()
		if field := message.Descriptor().Fields().ByName("standby_writer_id"); field != nil {
			message.Set(field, protoreflect.ValueOfUint64(testWriterID))
			require.NoError(t, standby.checkStandbyWriter(request))
			require.ErrorIs(t, new(bucketRecord).checkStandbyWriter(request), pb.Error_INVALID_BUCKET_STATE)
		}
	}
}

func TestNewWriterOrAPromotionEndsTheWritesOfTheEarlierWriter(t *testing.T) {
	f, put := newFixture(t), newVersionPut("null", 1, "A")
	f.executeRequest(newDemotion())
	f.requireRejection(pb.Error_INVALID_BUCKET_STATE, newPut("k", "B"))
	put.StandbyWriterId = testWriterID
	f.putVersion(put)

	takeover := &pb.PutBucketStandbyRequest{Standby: &pb.BucketStandby{WriterId: 8, Checkpoint: []byte("c")}}
	f.requireRejection(pb.Error_PRECONDITION_FAILED, takeover)
	takeover.IfWriterId = testWriterID
	f.executeRequest(takeover)
	f.moveToNewStore()
	requireEqualMessages(t, takeover.Standby, f.getStandby().Standby)
	f.requireRejection(pb.Error_INVALID_BUCKET_STATE, put)
	f.requireRejection(pb.Error_PRECONDITION_FAILED, newPromotion())

	f.executeRequest(&pb.PutBucketStandbyRequest{IfWriterId: 8})
	put.StandbyWriterId = 8
	f.requireRejection(pb.Error_INVALID_BUCKET_STATE, put)
	f.putObject("k", "C")
	require.Equal(t, []string{"A"}, f.listGarbageLocations())
}

func TestStandbyFreesOnlyWhatItHasReleasedAsTheOwner(t *testing.T) {
	for _, isPromoted := range []bool{false, true} {
		f, parts := newFixture(t), map[int32]string{1: "part"}
		f.enableVersioning()
		f.deleteObject("k", f.putObject("k", "released"))
		f.deleteObject("k", f.putObject("k", "shared")) // Its record is pending when the last reference goes.
		sharedID := f.putObject("k", "shared")
		completed := f.executeRequest(newCompletion(f.uploadParts(parts), parts)).GetCompleteMultipartUpload()
		openID := f.uploadParts(map[int32]string{1: "open"})
		f.setEarlierGarbage(pb.BucketStandby_DELIVER)
		f.executeRequest(&pb.AbortMultipartUploadRequest{Key: "k", UploadId: openID})
		f.setEarlierGarbage(pb.BucketStandby_DROP)

		f.deleteInStandby("k", sharedID)
		f.deleteInStandby("k", completed.VersionId)
		f.requireRejection(pb.Error_INVALID_BUCKET_STATE, newPut("k", "rejected"))
		if isPromoted {
			f.executeRequest(newPromotion())
		}
		require.Equal(t, []string{"open", "released"}, f.listGarbageLocations())
		f.acknowledgeGarbage(f.fetchGarbage(0)...)
		require.Zero(t, f.getUsage().GarbageRecordCount)
	}
}

func TestFormerOwnerNeverResolvesALocationAsUnreferenced(t *testing.T) {
	f := newFixture(t)
	label := &pb.ResolveLocationRequest{BucketId: f.bucketID, Key: "k", Location: []byte("A"), WriteDeadline: 1}
	requireUnreferenced := func() {
		require.Equal(t, pb.ResolveLocationResponse_UNREFERENCED, f.executeRequest(label).GetResolveLocation().State)
	}
	requireUnreferenced()
	f.executeRequest(newDemotion())
	f.executeRequest(newPromotion())
	// The latest deadline of a write that the other owner can have had.
	label.WriteDeadline, f.scope.Time = int64(f.scope.Time+ownership.MaxDeadlineDistance-1), time.Hour
	f.requireRejection(pb.Error_INVALID_BUCKET_STATE, label)
	label.WriteDeadline++
	requireUnreferenced()
	for _, step := range []pb.RequestBody{newDemotion(), &pb.DeleteBucketRequest{}, &pb.CreateBucketRequest{}} {
		f.executeRequest(step)
		f.requireRejection(pb.Error_INVALID_BUCKET_STATE, label)
	}
	require.Nil(t, f.getStandby().Standby)
	label.WriteDeadline, f.scope.Time = int64(2*time.Hour), 3*time.Hour
	f.requireRejection(pb.Error_INVALID_BUCKET_STATE, label)
	label.BucketId = f.getStandby().BucketId
	requireUnreferenced()
}

func TestRestoreReachesNoTimeAtOrBeforeAStandby(t *testing.T) {
	f := newFixture(t)
	states := []*fixture{f.copyState()}
	for _, step := range []pb.RequestBody{newDemotion(), newPromotion()} {
		f.executeRequest(step)
		if step.Envelope().GetPutBucketStandby().Standby != nil {
			states = append(states, f.copyState())
		}
		for _, earlier := range states {
			_, err := f.listChanges(f.newRestore(earlier))
			require.ErrorIs(t, err, pb.Error_PRECONDITION_FAILED)
		}
	}
	promoted := f.copyState()
	f.putObject("k", "A")
	require.Len(t, f.restoreFrom(promoted), 1)
}

func TestImportKeepsAStandbyAndAnExportOmitsIt(t *testing.T) {
	f := newFixture(t)
	f.executeRequest(newDemotion())
	segment := newLastSegment(0, newVersionPut("v", 1, "A").Version)
	segment.Configuration = &pb.BucketConfiguration{Documents: []*pb.BucketDocument{{Name: "n", Value: []byte("v")}}}
	require.NoError(t, f.importSegment(segment))
	requireEqualMessages(t, newDemotion().Standby, f.getStandby().Standby)

	export, err := OpenExport(f.store, f.scope.Span.ClipToBucket(testBucketKey), testAccount, testBucket)
	require.NoError(t, err)
	require.Nil(t, export.NewPage().Configuration.Standby)
	require.Error(t, ValidateConfiguration(&pb.BucketConfiguration{Standby: newDemotion().Standby}, 0))
}

func TestStandbyCopiesSettingsButKeepsObjectLock(t *testing.T) {
	f, request := newFixture(t), newDemotion()
	request.Configuration = &pb.BucketConfiguration{
		Versioning: pb.Bucket_ENABLED, ObjectLock: &pb.ObjectLockConfiguration{Enabled: true},
		Documents: []*pb.BucketDocument{{Name: "policy", Value: []byte("p")}},
	}
	f.executeRequest(request)
	expected := request.Configuration
	requireEqualMessages(t, expected, f.getStandby().Configuration)

	request.IfWriterId, request.Configuration, expected.Documents = testWriterID, &pb.BucketConfiguration{}, nil
	f.executeRequest(request)
	requireEqualMessages(t, expected, f.getStandby().Configuration)
	newFixtureAt(t, peerpb.ProtocolV4).requireRejection(pb.Error_NOT_IMPLEMENTED, newDemotion())
}

func TestEveryPartitionOfAStandbyRefusesWritesAndFreesNothing(t *testing.T) {
	f := newSplitFixture(t)
	f.putObject("a", "A")
	f.putObject("z", "Z")
	f.splitAt("m")
	f.executeRequest(newDemotion())
	f.splitAt("x")
	for _, key := range []string{"a", "n", "z"} {
		f.requireRejection(pb.Error_INVALID_BUCKET_STATE, newPut(key, "B"))
		f.deleteInStandby(key, "null")
	}
	f.mergeAll()
	f.executeRequest(newPromotion())
	f.putObject("z", "C")
	require.Empty(t, f.listGarbageLocations())
}

func (f *fixture) setEarlierGarbage(rule pb.BucketStandby_EarlierGarbage) {
	request := newDemotion()
	request.IfWriterId, request.Standby.EarlierGarbage = f.getStandby().Standby.GetWriterId(), rule
	f.executeRequest(request)
}

func TestEarlierGarbageOfAStandbyIsDeliveredOnlyOnRequest(t *testing.T) {
	const drop, withhold, deliver = pb.BucketStandby_DROP, pb.BucketStandby_WITHHOLD, pb.BucketStandby_DELIVER
	for _, test := range []struct {
		rules    []pb.BucketStandby_EarlierGarbage
		expected []string
	}{
		{[]pb.BucketStandby_EarlierGarbage{drop}, nil},
		{[]pb.BucketStandby_EarlierGarbage{drop, deliver}, nil},
		{[]pb.BucketStandby_EarlierGarbage{withhold, drop}, nil},
		{[]pb.BucketStandby_EarlierGarbage{withhold}, []string{"a", "z"}},
		{[]pb.BucketStandby_EarlierGarbage{withhold, deliver, drop}, []string{"a", "z"}},
	} {
		f := newSplitFixture(t)
		f.splitAt("m")
		for _, key := range []string{"a", "z", "z", "z"} { // The upper partition gets the higher sequences.
			f.putObject(key, key)
			f.deleteObject(key, "")
			f.getUsage()
		}
		for _, rule := range test.rules {
			if f.setEarlierGarbage(rule); rule == withhold {
				require.Empty(t, f.listGarbageLocations())
				f.requireRejection(pb.Error_INVALID_BUCKET_STATE, &pb.DeleteBucketRequest{})
			}
		}
		f.mergeAll()
		f.executeRequest(newPromotion())
		require.Equal(t, test.expected, f.listGarbageLocations(), "%v", test.rules)
	}
}
