package index

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

// TestSplitBucketMatchesModel is TestIndexMatchesModel for a bucket that is split, merged and moved between its calls.
func TestSplitBucketMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		region := newSplitFixture(t)
		c := &splitComparison{
			comparison: &comparison{fixture: region.fixture, model: newModel(), hasSequencePerPartition: true},
			region:     region, delivered: map[string]*pb.GarbageRecord{},
		}
		c.keys = rapid.SliceOfN(generateText(1, 4), 2, 6).Draw(t, "keys")
		if rapid.Bool().Draw(t, "versions have IDs") { // The model needs IDs that are unique in the bucket.
			region.identifierStep, c.usesLocks = 1000, rapid.IntRange(0, 3).Draw(t, "kind of bucket") == 3
		}
		t.Repeat(map[string]func(*rapid.T){
			"mutate":        c.mutateAndChangePartitions,
			"mutate again":  c.mutateAndChangePartitions,
			"read":          c.compareReads,
			"expire":        c.expireCompletions,
			"deliver":       c.deliverPage,
			"collect":       c.compareAllGarbage,
			"delete bucket": c.compareRefusedDeletion,
			"":              c.compareRecords,
		})
		c.requireNoLeakAfterMerge(t)
	})
}

type splitComparison struct {
	*comparison
	region *splitFixture
	// split is nil unless one is being prepared.
	split *Split
	// plannedTransfers can be applied after any number of writes, and more than once.
	plannedTransfers []*TransferStep
	// delivered holds the unacknowledged records by their locations.
	delivered map[string]*pb.GarbageRecord
}

// mutateAndChangePartitions changes partitions within a batch of mutations.
func (c *splitComparison) mutateAndChangePartitions(t *rapid.T) {
	steps := []func(*rapid.T){
		c.comparePut, c.advanceSplit, c.compareDelete, c.comparePut, c.advanceSplit, c.compareUploadPart,
		c.compareCompletion, c.advanceTransfer, c.compareUploadPart, c.mergeAnyPartitions, c.compareDeleteObjects,
		c.acknowledgeSome, c.moveAnySpan, c.compareAbort, c.compareTagging, c.compareOffers,
	}
	if c.region.identifierStep > 0 {
		steps = append(steps, c.changeVersioning)
	}
	if c.usesLocks {
		steps = append(steps, c.listLockMutations()...)
	}
	for range rapid.IntRange(1, 12).Draw(t, "batch size") {
		steps[rapid.IntRange(0, len(steps)-1).Draw(t, "step")](t)
	}
}

func (c *splitComparison) compareReads(t *rapid.T) {
	for _, compare := range []func(*rapid.T){
		c.compareGet, c.compareListObjects, c.compareListVersions, c.compareListUploads,
		c.compareRepeatedCompletions, c.compareResolutions,
	} {
		compare(t)
	}
}

func (c *splitComparison) compareRecords(t *rapid.T) {
	requireEqualMessages(t, c.computeUsage(), c.getUsage())
	c.region.requireExactRecords()
	require.Len(t, c.executeRequest(&pb.ListBucketsRequest{}).GetListBuckets().Buckets, 1)
}

// drawBoundary returns a key, its successor, one of its prefixes, or other text.
func (c *splitComparison) drawBoundary(t *rapid.T) string {
	key := c.drawKey(t)
	return rapid.SampledFrom([]string{
		key, key + "\x00", string([]rune(key)[0]), generateText(1, 3).Draw(t, "text"),
	}).Draw(t, "boundary")
}

// requireRetryable accepts a refusal that a transfer or an abandoned preparation has caused.
func requireRetryable(t *rapid.T, err error) {
	if err != nil {
		require.ErrorIs(t, err, pb.Error_UNAVAILABLE)
	}
}

func (c *splitComparison) advanceSplit(t *rapid.T) {
	var err error
	switch {
	case c.split == nil:
		if boundary := c.drawBoundary(t); !slices.Contains(c.region.listStartKeys(), boundary) {
			c.split, err = c.region.beginSplit(boundary)
		}
	case c.split.upperBase == nil:
		err = c.region.countRecords(c.split)
	default:
		err, c.split = c.region.finishSplit(c.split), nil
	}
	if requireRetryable(t, err); err != nil {
		c.split = nil
	}
}

func (c *splitComparison) advanceTransfer(t *rapid.T) {
	key, prepared := rapid.SampledFrom(c.region.listStartKeys()).Draw(t, "partition"), c.split
	if prepared != nil {
		key = prepared.upper.StartKey
	}
	if rapid.IntRange(0, 7).Draw(t, "abandon the split") == 7 {
		prepared = nil
	}
	if step := c.region.planTransfer(key, prepared); step != nil {
		c.plannedTransfers = append(c.plannedTransfers, step)
	}
	if count := len(c.plannedTransfers); count > 0 {
		age := rapid.IntRange(0, min(count-1, 2)).Draw(t, "age of the step")
		c.region.applyTransfer(c.plannedTransfers[count-1-age])
	}
}

func (c *splitComparison) mergeAnyPartitions(t *rapid.T) {
	if boundaries := c.region.listStartKeys()[1:]; len(boundaries) > 0 {
		requireRetryable(t, c.region.tryMerge(rapid.SampledFrom(boundaries).Draw(t, "boundary")))
	}
}

func (c *splitComparison) moveAnySpan(t *rapid.T) {
	moved := c.region.spans[rapid.IntRange(0, len(c.region.spans)-1).Draw(t, "span")]
	c.region.moveSpan(moved, c.region.cells[rapid.IntRange(0, 1).Draw(t, "cell")])
}

func (c *splitComparison) expireCompletions(*rapid.T) {
	c.scope.Time += 2 * completionRetention
	c.completions = nil
}

// compareDeleteObjects sends the whole request to each partition that has one of its keys.
func (c *splitComparison) compareDeleteObjects(t *rapid.T) {
	request := &pb.DeleteObjectsRequest{}
	for range rapid.IntRange(1, 4).Draw(t, "entry count") {
		request.Objects = append(request.Objects, &pb.ObjectIdentifier{Key: c.drawKey(t), VersionId: "null"})
	}
	for remaining := slices.Clone(request.Objects); len(remaining) > 0; {
		request.PartitionKey = remaining[0].Key
		response := c.executeRequest(request).GetDeleteObjects()
		require.True(t, response.Covered.Contains(request.PartitionKey))
		remaining = slices.DeleteFunc(remaining, func(object *pb.ObjectIdentifier) bool {
			if !response.Covered.Contains(object.Key) {
				return false
			}
			require.Equal(t, object.Key, response.Results[0].Key)
			if response.Results[0].Error == nil {
				c.removeEntry(object.Key, "null")
			}
			response.Results = response.Results[1:]
			return true
		})
		require.Empty(t, response.Results)
	}
}

// deliverPage makes the partitions differ in how much they have delivered.
func (c *splitComparison) deliverPage(t *rapid.T) {
	span := c.region.spans[rapid.IntRange(0, len(c.region.spans)-1).Draw(t, "span")]
	request := &pb.FetchGarbageRequest{Span: span.Proto(), MaxRecords: rapid.Int32Range(1, 4).Draw(t, "page size")}
	c.recordDeliveries(t, c.executeRequest(request).GetFetchGarbage().Records)
}

func (c *splitComparison) recordDeliveries(t *rapid.T, records []*pb.GarbageRecord) {
	for _, record := range records {
		location := string(record.Location)
		require.Equal(t, c.garbage[location], record.Size, "location %q", location)
		require.Equal(t, c.keysByLocation[location], record.Key)
		if earlier := c.delivered[location]; earlier != nil {
			require.Equal(t, earlier.RecordId, record.RecordId)
		}
		c.delivered[location] = record
	}
}

// compareAllGarbage splits and merges between the pages of a scan, which may then repeat records but omits none.
func (c *splitComparison) compareAllGarbage(t *rapid.T) {
	request := &pb.FetchGarbageRequest{MaxRecords: rapid.Int32Range(0, 3).Draw(t, "page size")}
	actual, recordCount, hasSplit := map[string]int64{}, 0, false
	for isFirst := true; isFirst || request.Cursor != nil; isFirst = false {
		c.region.finishTransfers()
		page := c.executeRequest(request).GetFetchGarbage()
		c.recordDeliveries(t, page.Records)
		for _, record := range page.Records {
			actual[string(record.Location)] = record.Size
		}
		request.Cursor, recordCount = page.NextCursor, recordCount+len(page.Records)
		switch boundary := c.drawBoundary(t); rapid.IntRange(0, 7).Draw(t, "change") {
		case 6:
			c.mergeAnyPartitions(t)
		case 7:
			if !hasSplit && !slices.Contains(c.region.listStartKeys(), boundary) {
				c.region.splitAt(boundary)
				hasSplit = true
			}
		}
	}
	require.Equal(t, c.garbage, actual)
	require.True(t, hasSplit || recordCount == len(actual), "%d records for %d locations", recordCount, len(actual))
}

func (c *splitComparison) acknowledgeSome(t *rapid.T) {
	var records []*pb.GarbageRecord
	for _, location := range slices.Sorted(maps.Keys(c.delivered)) {
		if rapid.Bool().Draw(t, "acknowledge") {
			records = append(records, c.delivered[location])
			delete(c.delivered, location)
			delete(c.garbage, location)
		}
	}
	c.acknowledgeGarbage(records...)
}

// compareOffers checks that exactly the delivered locations would get LOCATION_COLLECTED.
func (c *splitComparison) compareOffers(t *rapid.T) {
	usesCache := rapid.Bool().Draw(t, "cached")
	for location := range c.garbage {
		key := c.keysByLocation[location]
		cell, scope := c.region.findPartition(key)
		cell.evaluator.Flush(cell.store)
		var bucket bucketReader
		require.NoError(t, bucket.load(cell.store, scope.getPartition()))
		cache := &deliveryCache{recordCount: maxCachedDeliveryCount}
		if usesCache {
			cache = &cell.evaluator.deliveries
		}
		err := cache.checkOffer(&bucket, offer{key: key, location: []byte(location)}, &emptyLookahead, 0)
		require.Equal(t, c.delivered[location] != nil, err != nil, "location %q: %v", location, err)
	}
}

func (c *splitComparison) compareRefusedDeletion(*rapid.T) {
	if len(c.listVersions()) > 0 {
		c.requireRejection(pb.Error_BUCKET_NOT_EMPTY, &pb.DeleteBucketRequest{})
	}
}

// requireNoLeakAfterMerge deletes the bucket while it is split.
func (c *splitComparison) requireNoLeakAfterMerge(t *rapid.T) {
	c.deleteEverything()
	c.region.requireExactRecords()
	for _, key := range c.region.listStartKeys() {
		c.requireRejection(pb.Error_NO_SUCH_BUCKET, &pb.GetBucketRequest{Key: key})
	}
	c.region.finishTransfers()
	c.compareGarbage(t)
	c.region.mergeAll()
	c.compareGarbage(t)
	c.acknowledgeGarbage(c.fetchGarbage(0)...)
	c.region.requireExactRecords()
	require.Equal(t, 1, c.region.spans[0].cell.moveToNewStore())
}
