package index

import (
	"cmp"
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// configurationProtocolVersion is the first with the record. Until then versioning is the only setting.
const configurationProtocolVersion = peerpb.ProtocolV5

func (b *bucketReader) encodeConfigurationKey() []byte {
	return configurationLayout.encodePartitionKey(b.getStart())
}

// readConfiguration returns revision 0 if the settings have not changed since configurationProtocolVersion.
//
// Invariant: the fields that copySettings sets agree with the result, so that a write of an object
// reads one record and not two. writeConfiguration maintains it.
func (b *bucketReader) readConfiguration() (*cellindexv1.BucketConfiguration, error) {
	if b.publishedConfiguration != nil {
		return b.publishedConfiguration.CloneVT(), nil
	}
	encoded, found, err := b.reader.Get(b.encodeConfigurationKey())
	if !found {
		return &cellindexv1.BucketConfiguration{Versioning: b.versioning}, err
	}
	stored := &cellindexv1.BucketConfiguration{}
	if stored.UnmarshalVT(encoded) != nil {
		return nil, newCorruptionError("bucket configuration", encoded)
	}
	return stored, nil
}

// configurationUpdate may modify and return its argument. The revision of its result is ignored.
type configurationUpdate func(*cellindexv1.BucketConfiguration) *cellindexv1.BucketConfiguration

// updateConfiguration is the only function that changes a setting. Each revision is a new sequence,
// so none repeats after a deletion or a restore of the bucket.
func (b *bucketWriter) updateConfiguration(update configurationUpdate) error {
	stored, err := b.readConfiguration()
	if err != nil {
		return err
	}
	next := update(stored.CloneVT())
	keepObjectLock(stored, next)
	next.ChangeFeedEnabled = b.feed.isEnabled
	if next.Revision = stored.Revision; next.EqualVT(stored) {
		return nil
	}
	if stored.Revision != 0 || b.protocolVersion >= configurationProtocolVersion {
		next.Revision = uint64(b.allocateSequence())
	}
	b.recordStateChange()
	return b.writeConfiguration(next)
}

// writeConfiguration stores no record for revision 0, whose only setting is in the bucketRecord.
func (b *bucketWriter) writeConfiguration(next *cellindexv1.BucketConfiguration) error {
	if b.isStandby() && next.Standby == nil {
		b.dateRoleChange()
		if err := b.recordReturnedRole(); err != nil {
			return err
		}
	}
	hadDroppedGarbage := b.hasDroppedGarbage()
	b.copySettings(next)
	b.modified = true
	if b.hasDroppedGarbage() && !hadDroppedGarbage {
		if err := b.abandonRestore(); err != nil {
			return err
		}
	}
	if next.Revision == 0 {
		return b.deleteIfStored(b.encodeConfigurationKey())
	}
	encoded, err := next.MarshalVT()
	b.writer.Set(b.encodeConfigurationKey(), encoded)
	b.recordBucketChange(cellindexv1.Change_BUCKET_CONFIGURED, encoded)
	return err
}

// copySettings takes nil for the configuration of a new bucket.
func (r *bucketRecord) copySettings(source *cellindexv1.BucketConfiguration) {
	r.versioning, r.hasObjectLock = source.GetVersioning(), source.GetObjectLock().GetEnabled()
	r.defaultRetention = newRetentionRule(source.GetObjectLock().GetDefaultRetention())
	r.documentRevision = getDocumentRevision(source)
	r.copyStandby(source.GetStandby())
}

func (b *bucketWriter) putBucketVersioning(
	request *cellindexv1.PutBucketVersioningRequest,
) (*cellindexv1.Response, error) {
	if b.hasObjectLock && !request.Enabled {
		return nil, newInvalidBucketState("bucket %q has Object Lock, so its versioning cannot be suspended", b.name)
	}
	err := b.updateConfiguration(func(next *cellindexv1.BucketConfiguration) *cellindexv1.BucketConfiguration {
		next.Versioning = cellindexv1.Bucket_SUSPENDED
		if request.Enabled {
			next.Versioning = cellindexv1.Bucket_ENABLED
		}
		return next
	})
	if err != nil {
		return nil, err
	}
	return (&cellindexv1.PutBucketVersioningResponse{}).Envelope(), nil
}

func (d *bucketDeletion) deleteConfiguration() error {
	return d.deleteIfStored(d.encodeConfigurationKey())
}

func (b *bucketReader) exportConfiguration(firstPage *cellindexv1.ExportBucketResponse) (err error) {
	if firstPage.Configuration, err = b.readConfiguration(); err == nil {
		firstPage.Configuration.Standby, firstPage.Configuration.ChangeFeedEnabled = nil, false
	}
	return err
}

// importConfiguration keeps the settings of an empty bucket if the import has none.
func (b *bucketWriter) importConfiguration(i *BucketImport) error {
	return b.updateConfiguration(func(current *cellindexv1.BucketConfiguration) *cellindexv1.BucketConfiguration {
		next := cmp.Or(i.configuration.CloneVT(), current)
		next.Standby = current.Standby
		next.Versioning = cmp.Or(i.encoder.versioning, current.Versioning) // A bucket never returns to UNVERSIONED.
		return next
	})
}

// ExtractFurtherSettings returns a copy of configuration without its revision and versioning, or nil if that is empty.
func ExtractFurtherSettings(configuration *cellindexv1.BucketConfiguration) *cellindexv1.BucketConfiguration {
	further := cmp.Or(configuration.CloneVT(), &cellindexv1.BucketConfiguration{})
	further.Revision, further.Versioning = 0, cellindexv1.Bucket_UNVERSIONED
	if further.SizeVT() == 0 {
		return nil
	}
	return further
}

// ValidateConfiguration checks an imported configuration, which may be nil, and the versioning beside it.
func ValidateConfiguration(imported *cellindexv1.BucketConfiguration, versioning cellindexv1.Bucket_Versioning) error {
	if stated := imported.GetVersioning(); stated != cellindexv1.Bucket_UNVERSIONED && stated != versioning {
		return newInvalidArgument("configuration.versioning is %v, expected the versioning %v", stated, versioning)
	}
	if imported.GetStandby() != nil {
		return newInvalidArgument("configuration.standby is set, expected none: PutBucketStandby sets it")
	}
	return cmp.Or(
		checkNestedFields("configuration", imported),
		checkImportedObjectLock(imported, versioning),
		qualifyMessageField("configuration", checkDocuments(imported.GetDocuments())))
}

func (b *bucketReader) verifyConfiguration(*usage) error {
	stored, err := b.readConfiguration()
	formatCopies := func(r *bucketRecord) string {
		return fmt.Sprintf(
			"versioning %v, Object Lock %t, default retention %+v, standby writer %d and document revision %d",
			r.versioning, r.hasObjectLock, r.defaultRetention, r.standbyWriterID, r.documentRevision)
	}
	var copied bucketRecord
	copied.copySettings(stored)
	if actual, expected := formatCopies(&copied), formatCopies(&b.bucketRecord); err == nil && actual != expected {
		return fmt.Errorf("%w: the configuration of bucket %q of account %q has %s, expected %s",
			kv.ErrCorruption, b.name, b.account, actual, expected)
	}
	return err
}
