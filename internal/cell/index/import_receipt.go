package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// importReceipt records that a request has completed an import. It is never deleted, because
// a batch has no deadline, and can therefore be repeated at any time.
type importReceipt struct {
	storageKey []byte
}

// newImportReceipt has no storageKey for a segment without a request_id.
func newImportReceipt(routingKey routing.Key, segment *cellindexv1.ImportSegment) importReceipt {
	if segment.RequestId == "" {
		return importReceipt{}
	}
	prefix := importReceiptLayout.encodeKey(routingKey)
	return importReceipt{append(appendField(prefix, segment.RequestId), segment.ImportId...)}
}

func (b *bucketWriter) writeImportReceipt(i *BucketImport) error {
	if i.receipt.storageKey != nil {
		b.set(i.receipt.storageKey, appendInteger(b.valueBuffer, i.encoder.usage.countVersions()))
	}
	return nil
}

// FindRepeatedImport returns the result for a segment whose request has completed its import, or nil.
func FindRepeatedImport(
	view kv.Reader, routingKey routing.Key, segment *cellindexv1.ImportSegment,
) (*cellindexv1.ImportResult, error) {
	receipt := newImportReceipt(routingKey, segment)
	if receipt.storageKey == nil {
		return nil, nil
	}
	encoded, found, err := view.Get(receipt.storageKey)
	if !found {
		return nil, err
	}
	d := decoder{remaining: encoded}
	result := &cellindexv1.ImportResult{
		Account: segment.Account, Bucket: segment.Bucket, VersionCount: d.readInteger(), CompletedByRequest: true,
	}
	return result, d.finish("import receipt", encoded)
}
