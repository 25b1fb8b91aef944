package index

import (
	"cmp"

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

// markKey sets isObsolete in the records of key. It can be incomplete like markKeylessRecords.
func (c *garbageCheck) markKey(key string, scope Scope, isOverdue func() bool) (isComplete bool, _ error) {
	garbage := c.unchecked[key]
	delete(c.unchecked, key)
	if key == "" {
		return c.bucket.markKeylessRecords(garbage.records, scope, isOverdue)
	}
	err := c.bucket.findReferences(key, garbage.states)
	if !c.hasReleases {
		err = cmp.Or(err, c.bucket.findReleases(key, garbage.states))
	}
	for _, record := range garbage.records {
		record.isObsolete = record.isObsolete ||
			garbage.states[string(record.message.Location)].supersedes(record.id.position())
	}
	return true, err
}
