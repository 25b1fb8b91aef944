package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// deletedStandby is the last bucket with a record's name that was deleted as a standby, or zero. It proves to a
// cutover that its destination has never been promoted, because a later demotion would have raised the count.
type deletedStandby struct {
	generation, demotionCount uint64
}

func (s deletedStandby) encode(buffer []byte) []byte {
	return appendInteger(appendInteger(buffer, s.generation), s.demotionCount)
}

func (d *decoder) readDeletedStandby() deletedStandby {
	return deletedStandby{d.readUnsigned(), d.readUnsigned()}
}

func (b *bucketWriter) recordStandbyDeletion() {
	if b.isStandby() && b.start == "" && b.protocolVersion >= roleProtocolVersion {
		b.deletedStandby = deletedStandby{b.generation, b.demotionCount}
	}
}

func checkGetBucketStandby(m *cellindexv1.GetBucketStandbyRequest) (err error) {
	if m.DeletedBucketId != "" {
		_, err = parseBucketID(m.DeletedBucketId)
	}
	return err
}

func answerGetBucketStandby(
	r *Reader, view kv.Reader, scope Scope, request *cellindexv1.GetBucketStandbyRequest,
) (*cellindexv1.Response, error) {
	if request.DeletedBucketId == "" {
		return fromSettings(describeStandby)(r, view, scope, request)
	}
	var b bucketReader
	if err := b.load(view, scope.getPartition()); err != nil {
		return nil, err
	}
	if err := b.checkNames(request.Account, request.Bucket); err != nil {
		return nil, err
	}
	deleted := b.deletedStandby
	if deleted.generation == 0 || (bucketID{b.routingKey, deleted.generation}).String() != request.DeletedBucketId {
		return nil, cellindexv1.Errorf(cellindexv1.Error_NO_SUCH_BUCKET,
			"deleted_bucket_id is %s, expected that of the last standby %q that was deleted",
			request.DeletedBucketId, request.Bucket)
	}
	return (&cellindexv1.GetBucketStandbyResponse{
		BucketId: request.DeletedBucketId, DemotionCount: deleted.demotionCount, HistoryId: scope.HistoryID,
	}).Envelope(), nil
}
