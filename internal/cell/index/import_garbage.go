package index

import (
	"errors"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// An import may reference locations that an earlier bucket of the same name has released.
//
// Invariant: no garbage record of a routing key is delivered or dropped while its import is
// incomplete. FetchGarbage skips such a routing key, and PrepareImport invalidates the pages
// that were read earlier. Otherwise a collector could free and acknowledge a location ahead of
// its batch, which would then take it for a new one.

// hasIncompleteImport reports whether the garbage records of the partition at start are withheld.
func hasIncompleteImport(view kv.Reader, start routing.Position) (bool, error) {
	record, err := (&bucketReader{reader: view, routingKey: start.Key, start: start.ObjectKey}).readImport()
	return record.isIncomplete(), err
}

// deliveryChecker applies the check for LOCATION_COLLECTED outside the log.
type deliveryChecker struct {
	bucket     bucketReader
	deliveries deliveryCache
}

func (c *deliveryChecker) checkLocation(key string, location []byte) error {
	return c.deliveries.checkOffer(&c.bucket, offer{key: key, location: location}, &emptyLookahead, 0)
}

// isDelivered reports whether a collector may be freeing location because of a garbage record of key.
func (c *deliveryChecker) isDelivered(key string, location []byte, record recordPosition) (bool, error) {
	if isInRange := c.bucket.delivered.contains(record); !isInRange || key == "" {
		return isInRange, nil
	}
	err := c.checkLocation(key, location)
	if errors.Is(err, cellindexv1.Error_LOCATION_COLLECTED) {
		return true, nil
	}
	return false, err
}
