package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func (b *bucketWriter) createBucket(request *cellindexv1.CreateBucketRequest) (*cellindexv1.Response, error) {
	if b.exists {
		return nil, cellindexv1.Errorf(
			cellindexv1.Error_BUCKET_ALREADY_OWNED_BY_YOU,
			"bucket %q already exists in account %q",
			b.name,
			b.account,
		)
	}
	if err := b.checkNoIncompleteImport(); err != nil {
		return nil, err
	}
	if request.ObjectLockEnabled && b.protocolVersion < objectLockProtocolVersion {
		return nil, newProtocolVersionError("object_lock_enabled", objectLockProtocolVersion)
	}
	b.beginGeneration()
	var err error
	if request.ObjectLockEnabled {
		err = b.enableObjectLock(nil)
	} else if b.feed.isEnabled {
		err = b.storeChangeFeedSetting()
	}
	return (&cellindexv1.CreateBucketResponse{BucketId: b.id().String()}).Envelope(), err
}

// beginGeneration makes an absent bucket exist, with a new ID. The caller must update the configuration
// if the bucket has a change feed.
func (b *bucketWriter) beginGeneration() {
	b.markExisting()
	b.generation, b.creationTimeMs = allocateIdentifier(b.generation, b.minIdentifier, b.identifierClass), b.wallTimeMs
	b.setChangeFeed(b.hasDefaultChangeFeed && b.protocolVersion >= changeFeedProtocolVersion)
	b.recordStateChange()
}

// markExisting also resets the copies from the configuration, which a deleted bucket keeps.
func (b *bucketWriter) markExisting() {
	b.exists, b.modified = true, true
	b.copySettings(nil)
}

func (b *bucketReader) getBucket(scope Scope) *cellindexv1.Response {
	return (&cellindexv1.GetBucketResponse{
		Bucket: b.toListed().describe(), SpanTime: int64(scope.Time), HistoryId: scope.HistoryID,
		ChangeFeedEnabled: b.feed.isEnabled,
	}).Envelope()
}

// usageReply holds the messages of a usage with one storage class in one allocation.
type usageReply struct {
	response   cellindexv1.GetBucketUsageResponse
	firstClass cellindexv1.StorageClassUsage
	classes    [1]*cellindexv1.StorageClassUsage
}

// describeUsage returns a message in reply.
func (b *bucketReader) describeUsage(reply *usageReply) (*cellindexv1.GetBucketUsageResponse, error) {
	classes, err := b.describeClasses(reply)
	reply.response = cellindexv1.GetBucketUsageResponse{
		ObjectCount:            b.usage.current.count,
		ObjectBytes:            b.usage.current.bytes,
		NoncurrentVersionCount: b.usage.noncurrent.count,
		NoncurrentVersionBytes: b.usage.noncurrent.bytes,
		DeleteMarkerCount:      b.usage.deleteMarkerCount,
		UploadCount:            b.usage.uploadCount,
		PartCount:              b.usage.parts.count,
		PartBytes:              b.usage.parts.bytes,
		GarbageRecordCount:     b.usage.garbage.count,
		GarbageBytes:           b.usage.garbage.bytes,
		Partition:              describeKeyRange(b.getPartition()),
		StorageClasses:         classes,
	}
	return &reply.response, err
}
