package index

import (
	"errors"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxScannedRecordRatio is the number of garbage records whose scan costs as much as one search by key.
const maxScannedRecordRatio = 16

// garbageCheck finds the obsolete records of a page, one bucket at a time.
type garbageCheck struct {
	bucket    bucketReader
	unchecked map[string]*keyGarbage
	// hasReleases means that a scan has set lastRelease in the states of all keys.
	hasReleases bool
	// hasCheckedKey is false until the first markKey.
	hasCheckedKey bool
}

// keyGarbage is the records of one object key in a page.
type keyGarbage struct {
	records []*dueRecord
	states  locationStates
}

// beginBucket selects the leading records that have the same routing key, and sets their bucket's names.
func (c *garbageCheck) beginBucket(view kv.Reader, owned routing.Span, records []*dueRecord) error {
	first, recordCount := records[0].id, int64(0)
	if err := c.bucket.load(view, owned.ClipToBucket(first.routingKey)); err != nil {
		return err
	}
	account, name := string(c.bucket.account), string(c.bucket.name)
	if c.unchecked == nil {
		c.unchecked = make(map[string]*keyGarbage, len(records))
	}
	for _, record := range records {
		if record.id.routingKey != first.routingKey {
			break
		}
		garbage := c.unchecked[record.key]
		if garbage == nil {
			garbage = &keyGarbage{states: locationStates{}}
			c.unchecked[record.key] = garbage
		}
		garbage.records = append(garbage.records, record)
		garbage.states.trackLocation(record.message.Location)
		record.message.Account, record.message.Bucket = account, name
		recordCount++
	}
	c.hasReleases = c.bucket.usage.garbage.count <= maxScannedRecordRatio*recordCount
	if !c.hasReleases {
		return nil
	}
	return c.bucket.scanGarbage(first.chunk, endOfChunks, c.addRelease, func(sequence) error { return nil })
}

func (c *garbageCheck) addRelease(key, location []byte, record recordPosition) {
	if garbage := c.unchecked[string(key)]; garbage != nil {
		if state := garbage.states[string(location)]; state != nil {
			state.addRelease(record)
		}
	}
}

// isUnchecked requires that all earlier records of the page are checked.
func (c *garbageCheck) isUnchecked(record *dueRecord) bool {
	garbage := c.unchecked[record.key]
	return garbage != nil && garbage.records[0] == record
}

// markKey sets isObsolete in the first unchecked record of key, and in all or some of the others. If isOverdue
// interrupts it, it returns false. A page that starts with that record then continues the check.
func (c *garbageCheck) markKey(key string, scope Scope, isOverdue func() bool) (isComplete bool, _ error) {
	garbage, isFirst := c.unchecked[key], !c.hasCheckedKey
	delete(c.unchecked, key)
	if c.hasCheckedKey = true; key == "" {
		return c.bucket.markKeylessRecords(garbage.records, scope, isOverdue)
	}
	if search := scope.Offers.findHistorySearch(garbage.records[0]); search != nil {
		markedCount, err := search.markRecords(&c.bucket, garbage.records, scope, isOverdue)
		if garbage.records = garbage.records[markedCount:]; len(garbage.records) > 0 {
			c.unchecked[key] = garbage
		}
		return markedCount > 0, err
	}
	err := c.scanKey(key, garbage, isOverdue)
	if !errors.Is(err, errOverdue) {
		return true, err
	}
	if !isFirst {
		return false, nil
	}
	search, err := c.bucket.newHistorySearch(garbage.records[0])
	if err == nil {
		scope.Offers.addHistorySearch(search, scope.Revision)
	}
	return false, err
}

// scanKey checks all records of garbage in one view, or returns errOverdue.
func (c *garbageCheck) scanKey(key string, garbage *keyGarbage, isOverdue func() bool) error {
	bucket := c.bucket
	bucket.reader = newOverdueReader(bucket.reader, isOverdue)
	if err := bucket.findReferences(key, garbage.states); err != nil {
		return err
	}
	if !c.hasReleases {
		if err := bucket.findReleases(key, garbage.states); err != nil {
			return err
		}
	}
	for _, record := range garbage.records {
		record.isObsolete = record.isObsolete ||
			garbage.states[string(record.message.Location)].supersedes(record.id.position())
	}
	return nil
}

func newOverdueReader(view kv.Reader, isOverdue func() bool) kv.Reader {
	return &kv.InterruptibleReader{Reader: view, Check: func() error {
		if isOverdue() {
			return errOverdue
		}
		return nil
	}}
}
