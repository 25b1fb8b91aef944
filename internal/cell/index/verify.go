package index

import (
	"fmt"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// VerifyBuckets decodes every version in span, and compares them with the usage of their
// bucket. It calls visit for each bucket that exists.
func VerifyBuckets(view kv.Reader, span routing.Span, visit func(objectCount int64)) error {
	bucket := bucketReader{reader: view}
	return kv.Scan(view, encodeSpanRange(bucketKeyspace, span), func(storageKey, value []byte) error {
		if err := bucket.decodeScanned(storageKey, value); err != nil || !bucket.exists {
			return err
		}
		visit(bucket.usage.current.count)
		return bucket.verifyUsage()
	})
}

func (b *bucketReader) verifyUsage() error {
	var actual usage
	for _, space := range []keyspace{currentKeyspace, historyKeyspace} {
		scanned := entry{isLatest: space == currentKeyspace}
		bounds := encodeSpanRange(space, routing.SingleKeySpan(b.routingKey))
		err := kv.Scan(b.reader, bounds, func(_, value []byte) error {
			err := scanned.decode(value)
			if !scanned.isNullPointer {
				actual.countEntry(&scanned, +1)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	expected := usage{
		current: b.usage.current, noncurrent: b.usage.noncurrent, deleteMarkerCount: b.usage.deleteMarkerCount,
	}
	if actual != expected {
		return fmt.Errorf("%w: the versions of bucket %q of account %q amount to %+v, expected %+v",
			kv.ErrCorruption, b.name, b.account, actual, expected)
	}
	return nil
}
