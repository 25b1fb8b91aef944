package index

import (
	"cmp"
	"errors"
	"hash/maphash"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// maxCachedDeliveryCount bounds the buckets and records of a deliveryCache, at about 10 MiB.
	maxCachedDeliveryCount = 1 << 16
	// maxLoadedDeliveryCount bounds the scan that a cache miss adds to a batch.
	maxLoadedDeliveryCount = 4 * maxPageSize
)

// deliveredRange contains every garbage record of a bucket that is delivered and not
// acknowledged. A collector may be freeing their bytes, so a write that offers one of their
// locations is rejected. The range is part of the bucket record, which every write reads anyway.
type deliveredRange struct {
	// firstChunk is 0 if the range is empty.
	firstChunk sequence
	// last is the newest record that has ever been delivered, also if the range is empty.
	last recordPosition
}

func (r deliveredRange) isEmpty() bool { return r.firstChunk == 0 }

func (r deliveredRange) contains(record recordPosition) bool {
	return !r.isEmpty() && record.chunk >= r.firstChunk && !record.isAfter(r.last)
}

// mayContainItem is false if r contains no record of an item of the given chunk.
func (r deliveredRange) mayContainItem(chunk sequence, item *garbageItem) bool {
	return r.contains(recordPosition{chunk: chunk, ordinal: item.ordinal})
}

// addRange can add records that neither range contains, so checkOffer confirms each match in a split bucket.
func (r *deliveredRange) addRange(other deliveredRange) {
	if r.isEmpty() || (!other.isEmpty() && other.firstChunk < r.firstChunk) {
		r.firstChunk = other.firstChunk
	}
	if other.last.isAfter(r.last) {
		r.last = other.last
	}
}

func (r *deliveredRange) extendTo(record recordPosition) {
	if r.isEmpty() || record.chunk < r.firstChunk {
		r.firstChunk = record.chunk
	}
	if record.isAfter(r.last) {
		r.last = record
	}
}

func (r deliveredRange) encode(buffer []byte) []byte {
	buffer = appendInteger(appendInteger(buffer, r.firstChunk), r.last.chunk)
	return appendInteger(append(buffer, r.last.ordinal), r.last.partNumber)
}

func (d *decoder) readDeliveredRange() deliveredRange {
	return deliveredRange{d.readSequence(), recordPosition{d.readSequence(), d.readByte(), int32(d.readInteger())}}
}

// deliveredRecords holds all records in a deliveredRange. A nil pointer means that they exceed a limit.
type deliveredRecords struct {
	// positions is indexed by the result of hashDelivery.
	positions map[uint64]recordPosition
	// locationCounts counts the entries of positions by hashDelivery with an empty key.
	locationCounts map[uint64]int32
}

func (r *deliveredRecords) countRecords() int {
	if r == nil {
		return 0
	}
	return len(r.positions)
}

func (r *deliveredRecords) hasLocation(location []byte) bool {
	return r.locationCounts[hashDelivery("", location)] > 0
}

// addRecord reports whether r had no record of key and location.
func (r *deliveredRecords) addRecord(key string, location []byte, record recordPosition) bool {
	hash := hashDelivery(key, location)
	_, isKnown := r.positions[hash]
	r.positions[hash] = record
	if !isKnown {
		r.locationCounts[hashDelivery("", location)]++
	}
	return !isKnown
}

// removeRecord reports whether r had record.
func (r *deliveredRecords) removeRecord(key string, location []byte, record recordPosition) bool {
	hash, locationHash := hashDelivery(key, location), hashDelivery("", location)
	if r == nil || r.positions[hash] != record {
		return false
	}
	delete(r.positions, hash)
	if r.locationCounts[locationHash]--; r.locationCounts[locationHash] == 0 {
		delete(r.locationCounts, locationHash)
	}
	return true
}

func hashDelivery(key string, location []byte) uint64 {
	hashes := [...]uint64{maphash.String(fingerprintSeed, key), maphash.Bytes(fingerprintSeed, location)}
	return maphash.Comparable(fingerprintSeed, hashes)
}

// deliveryCache spares a write the search for its location in the deliveredRange.
type deliveryCache struct {
	buckets     map[routing.Position]*deliveredRecords
	recordCount int
	// filters substitute for deliveredRecords that are nil.
	filters deliveryFilters
}

func (c *deliveryCache) isFull() bool { return len(c.buckets)+c.recordCount >= maxCachedDeliveryCount }

// getRecords reads the store only for records that another leader delivered.
func (c *deliveryCache) getRecords(bucket *bucketReader) (*deliveredRecords, error) {
	records, isCached := c.buckets[bucket.getStart()]
	if isCached || c.isFull() {
		return records, nil
	}
	records, err := bucket.loadDeliveredRecords()
	if err != nil {
		return nil, err
	}
	if c.buckets == nil {
		c.buckets = map[routing.Position]*deliveredRecords{}
	}
	c.buckets[bucket.getStart()] = records
	c.recordCount += records.countRecords()
	return records, nil
}

func (c *deliveryCache) removeBucket(start routing.Position) {
	c.recordCount -= c.buckets[start].countRecords()
	delete(c.buckets, start)
}

// scanDeliveredRecords is scanGarbage for the deliveredRange.
func (b *bucketReader) scanDeliveredRecords(
	visit func(key string, location []byte, record recordPosition), beginChunk func(sequence) error,
) error {
	if b.delivered.isEmpty() {
		return nil
	}
	visitRecord := func(key, location []byte, record recordPosition) {
		if b.delivered.contains(record) {
			visit(string(key), location, record)
		}
	}
	return b.scanGarbage(b.delivered.firstChunk, b.delivered.last.chunk+1, visitRecord, beginChunk)
}

func (b *bucketReader) loadDeliveredRecords() (*deliveredRecords, error) {
	records := &deliveredRecords{map[uint64]recordPosition{}, map[uint64]int32{}}
	addRecord := func(key string, location []byte, record recordPosition) { records.addRecord(key, location, record) }
	err := kv.LimitScans(b.reader, 2*maxLoadedDeliveryCount, func() error {
		return b.scanDeliveredRecords(addRecord, func(sequence) error {
			if records.countRecords() > maxLoadedDeliveryCount {
				return kv.ErrScanLimit
			}
			return nil
		})
	})
	if errors.Is(err, kv.ErrScanLimit) {
		return nil, nil
	}
	return records, err
}

func (c *deliveryCache) addRecord(bucket *bucketWriter, delivered *dueRecord) error {
	records, err := c.getRecords(&bucket.bucketReader)
	position := delivered.id.position()
	if !bucket.delivered.contains(position) {
		bucket.delivered.extendTo(position)
		bucket.modified = true
	}
	err = cmp.Or(err, bucket.recordDeliveredChunk(delivered.key, position.chunk))
	bucket.writer.Set(encodeDeliveryKey(bucket.getStart(), position, delivered.message.Location), nil)
	c.filters.addDelivery(bucket.getStart(), hashDelivery("", delivered.message.Location))
	if wasFull := c.isFull(); records != nil && records.addRecord(delivered.key, delivered.message.Location, position) {
		c.recordCount++
		if wasFull {
			c.removeBucket(bucket.getStart())
			c.buckets[bucket.getStart()] = nil
		}
	}
	return err
}

func (c *deliveryCache) removeRecord(start routing.Position, id recordID, key, location []byte) {
	if c.buckets[start].removeRecord(string(key), location, id.position()) {
		c.recordCount--
	}
}

// clearAcknowledgedRange empties the deliveredRange of bucket if none of its records remains.
func (c *deliveryCache) clearAcknowledgedRange(bucket *bucketWriter) error {
	if bucket.delivered.isEmpty() {
		return nil
	}
	if c.buckets[bucket.getStart()] == nil {
		c.removeBucket(bucket.getStart()) // The remaining records may be within the limits.
	}
	if bucket.usage.garbage.count > 0 {
		records, err := c.getRecords(&bucket.bucketReader)
		if records == nil || records.countRecords() > 0 {
			return err
		}
	}
	c.removeBucket(bucket.getStart())
	c.filters.removeFilter(bucket.getStart())
	bucket.delivered.firstChunk, bucket.modified = 0, true
	return nil
}

// DeliverGarbage is the mutation that must commit before the reply to the FetchGarbage
// that read page. It removes the page's obsolete records, which could otherwise outlive a
// newer record and repeat it, and adds the others to the deliveredRange of their buckets.
// Errors are as for Evaluate.
func (e *Evaluator) DeliverGarbage(
	transaction kv.Transaction, scope Scope, page *GarbagePage,
) (*cellindexv1.Response, error) {
	var obsoleteIDs []acknowledgedID
	for _, record := range page.records {
		if record.isObsolete {
			obsoleteIDs = append(obsoleteIDs, acknowledgedID{record.id, []byte(record.key)})
		}
	}
	removedCount, err := e.removeRecords(transaction, scope.Span, obsoleteIDs)
	if err != nil {
		return nil, err
	}
	if removedCount < len(obsoleteIDs) {
		return nil, cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
			"only %d of %d obsolete garbage records were removed; repeat the call", removedCount, len(obsoleteIDs))
	}
	if err := scope.Offers.markOfferedRecords(page); err != nil {
		return nil, err
	}
	response := &cellindexv1.FetchGarbageResponse{NextCursor: page.NextCursor}
	for _, record := range page.records {
		if record.isObsolete || record.isOffered {
			continue
		}
		bucket, err := e.loadRecord(transaction, scope.Span.ClipToBucket(record.id.routingKey).Start())
		if err != nil {
			return nil, err
		}
		if bucket.transfer != nil {
			continue // A split has begun since the page was read.
		}
		response.Records = append(response.Records, record.message)
		bucket.setScope(scope)
		bucket.recordDeliveryTime(record)
		if err := e.deliveries.addRecord(bucket, record); err != nil {
			return nil, err
		}
	}
	return response.Envelope(), nil
}

// InvalidateDeliveries must follow each change of garbage records that e has not evaluated.
// It also invalidates every Lookahead.
func (e *Evaluator) InvalidateDeliveries() {
	e.deliveries = deliveryCache{}
	e.rewrites.incrementAll()
}
