package index

import (
	"bytes"
	"cmp"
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

// hasIncompleteImport reports whether the garbage records of routingKey are withheld.
func hasIncompleteImport(view kv.Reader, routingKey routing.Key) (bool, error) {
	record, err := (&bucketReader{reader: view, routingKey: routingKey}).readImport()
	return record.isIncomplete(), err
}

// deliveryChecker applies the check for LOCATION_COLLECTED outside the log.
type deliveryChecker struct {
	bucket     bucketReader
	deliveries deliveryCache
}

func (c *deliveryChecker) checkLocation(key string, location []byte) error {
	return c.deliveries.checkOffer(&c.bucket, offer{key: key, location: location})
}

func (c *deliveryChecker) checkVersion(view kv.Reader, imported *cellindexv1.ObjectVersion) error {
	c.bucket.reader = view
	for _, part := range imported.Parts {
		if err := c.checkLocation(imported.Key, part.Location); err != nil {
			return err
		}
	}
	return c.checkLocation(imported.Key, imported.Location)
}

// GarbageExport reads the garbage records that restrict an import from a consistent view.
type GarbageExport struct{ checker deliveryChecker }

// OpenGarbageExport accepts a bucket that does not exist.
func OpenGarbageExport(view kv.Reader, routingKey routing.Key, account, name string) (*GarbageExport, error) {
	export := &GarbageExport{}
	if err := export.checker.bucket.load(view, routingKey); err != nil {
		return nil, err
	}
	return export, export.checker.bucket.checkNames(account, name)
}

// NewPage returns a response with locations, and with the fields that describe the whole export.
func (e *GarbageExport) NewPage(locations ...*cellindexv1.ReleasedLocation) *cellindexv1.ExportGarbageResponse {
	page := &cellindexv1.ExportGarbageResponse{Locations: locations}
	if bucket := &e.checker.bucket; bucket.usage.countVersions() == 0 {
		page.MaxCollectedWriteId = int64(bucket.delivered.last.chunk)
	}
	return page
}

// ScanLocations visits the records until visit returns an error. visit may retain its argument.
func (e *GarbageExport) ScanLocations(visit func(*cellindexv1.ReleasedLocation) error) error {
	var visitErr error
	visitRecord := func(key, location []byte, record recordPosition) {
		if visitErr == nil {
			visitErr = e.checker.visitRecord(string(key), location, record, visit)
		}
	}
	err := e.checker.bucket.scanGarbage(0, endOfChunks, visitRecord, func(sequence) error { return visitErr })
	return cmp.Or(err, visitErr)
}

func (c *deliveryChecker) visitRecord(
	key string, location []byte, record recordPosition, visit func(*cellindexv1.ReleasedLocation) error,
) error {
	switch isInDeliveredRange := c.bucket.delivered.contains(record); {
	case key == "" && !isInDeliveredRange:
		return nil // A keylessSearch finds the reference of any key.
	case key != "" && isInDeliveredRange:
		err := c.checkLocation(key, location)
		if errors.Is(err, cellindexv1.Error_LOCATION_COLLECTED) {
			key = ""
		} else if err != nil {
			return err
		}
	}
	return visit(&cellindexv1.ReleasedLocation{Location: bytes.Clone(location), Key: key})
}
