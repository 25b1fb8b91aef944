package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// objectLockProtocolVersion is the first with which every possible leader of a cell enforces locks.
const objectLockProtocolVersion = peerpb.ProtocolV5

func newInvalidBucketState(format string, arguments ...any) error {
	return cellindexv1.Errorf(cellindexv1.Error_INVALID_BUCKET_STATE, format, arguments...)
}

func (r *bucketRecord) checkHasObjectLock() error {
	if !r.hasObjectLock {
		return newInvalidBucketState("bucket %q has no Object Lock, which a retention or legal hold needs", r.name)
	}
	return nil
}

// keepObjectLock corrects next, which replaces stored, so that Object Lock is permanent and implies versioning.
// Without versioning, a write would replace the null version.
func keepObjectLock(stored, next *cellindexv1.BucketConfiguration) {
	if !next.ObjectLock.GetEnabled() {
		next.ObjectLock = stored.ObjectLock
	}
	if next.ObjectLock.GetEnabled() {
		next.Versioning = cellindexv1.Bucket_ENABLED
	}
}

func (b *bucketWriter) putObjectLockConfiguration(
	request *cellindexv1.PutObjectLockConfigurationRequest,
) (*cellindexv1.Response, error) {
	if b.protocolVersion < objectLockProtocolVersion {
		return nil, newProtocolVersionError("Object Lock", objectLockProtocolVersion)
	}
	if b.versioning != cellindexv1.Bucket_ENABLED {
		return nil, newInvalidBucketState("bucket %q has versioning %v, expected ENABLED", b.name, b.versioning)
	}
	if err := b.enableObjectLock(request.DefaultRetention); err != nil {
		return nil, err
	}
	return (&cellindexv1.PutObjectLockConfigurationResponse{}).Envelope(), nil
}

// enableObjectLock also sets the default retention, which may be nil.
func (b *bucketWriter) enableObjectLock(rule *cellindexv1.DefaultRetention) error {
	return b.updateConfiguration(func(next *cellindexv1.BucketConfiguration) *cellindexv1.BucketConfiguration {
		next.ObjectLock = &cellindexv1.ObjectLockConfiguration{Enabled: true, DefaultRetention: rule}
		return next
	})
}

// retentionRule is a DefaultRetention. Its copy in the bucketRecord spares each write the configuration's documents.
// The zero value means that there is none.
type retentionRule struct {
	mode        cellindexv1.ObjectRetention_Mode
	days, years int32
}

func newRetentionRule(source *cellindexv1.DefaultRetention) retentionRule {
	return retentionRule{source.GetMode(), source.GetDays(), source.GetYears()}
}

func (r retentionRule) encode(buffer []byte) []byte {
	return appendInteger(appendInteger(append(buffer, byte(r.mode)), int64(r.days)), int64(r.years))
}

func (d *decoder) readRetentionRule() retentionRule {
	return retentionRule{cellindexv1.ObjectRetention_Mode(d.readByte()), int32(d.readInteger()), int32(d.readInteger())}
}

func answerGetObjectLockConfiguration(
	b bucketReader, _ Scope, _ *cellindexv1.GetObjectLockConfigurationRequest,
) (*cellindexv1.Response, error) {
	response := &cellindexv1.GetObjectLockConfigurationResponse{Enabled: b.hasObjectLock}
	if rule := b.defaultRetention; rule != (retentionRule{}) {
		response.DefaultRetention = &cellindexv1.DefaultRetention{Mode: rule.mode, Days: rule.days, Years: rule.years}
	}
	return response.Envelope(), nil
}
