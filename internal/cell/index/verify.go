package index

import (
	"fmt"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// VerifyBuckets checks the records in span as their recordKind says, and compares the versions with the usage
// of their bucket. It calls visit for each bucket that exists.
func VerifyBuckets(view kv.Reader, span routing.Span, visit func(objectCount int64)) error {
	bucket := bucketReader{reader: view}
	return kv.Scan(view, encodeSpanRange(bucketKeyspace, span), func(storageKey, value []byte) error {
		if err := bucket.decodeScanned(storageKey, value); err != nil || !bucket.exists {
			return err
		}
		visit(bucket.usage.current.count)
		if !bucket.hasBounds(span.ClipToBucket(bucket.routingKey)) {
			return nil // Its counters await a repair.
		}
		return bucket.verifyBucket()
	})
}

func (b *bucketReader) verifyBucket() error {
	var actual usage
	for _, kind := range recordKinds {
		if err := kind.verifyRecords(b, &actual); err != nil {
			return err
		}
	}
	expected := b.usage.selectVersions()
	if !b.hasClassCounters() {
		actual.classes = expected.classes
	}
	if actual != expected {
		return fmt.Errorf("%w: the versions of bucket %q of account %q amount to %+v, expected %+v",
			kv.ErrCorruption, b.name, b.account, actual, expected)
	}
	return nil
}

func (b *bucketReader) verifyNoLegacyParts(*usage) error {
	if b.rows.hasLegacyRows() {
		return nil
	}
	isFound, err := hasRows(b.reader, legacyPartLayout.encodeRange(b.routingKey))
	if isFound {
		return fmt.Errorf("%w: bucket %q of account %q has a legacy part after its migration, expected none",
			kv.ErrCorruption, b.name, b.account)
	}
	return err
}

func (b *bucketReader) verifyCurrentVersions(counted *usage) error {
	return b.verifyVersions(currentKeyspace, counted)
}

func (b *bucketReader) verifyHistory(counted *usage) error {
	return b.verifyVersions(historyKeyspace, counted)
}

func (b *bucketReader) verifyVersions(space keyspace, counted *usage) error {
	scanned := &entry{isLatest: space == currentKeyspace}
	return kv.Scan(b.reader, b.encodeRows(space), func(_, value []byte) error {
		return counted.countStoredEntry(scanned, value)
	})
}
