package dedup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
	"github.com/vokara/cellindex/internal/base/routing"
)

func newSourceTimes(cellTimeOffset, spanTimeOffset time.Duration) SourceTimes {
	return SourceTimes{cellTimeOffset, func(routing.Key) (time.Duration, bool) { return spanTimeOffset, true }}
}

// newImporter is for a span whose time is the cell time of the source.
func newImporter(results *Results, reader kv.Reader, cellTimeOffset time.Duration) *Importer {
	return results.NewImporter(reader, newSourceTimes(cellTimeOffset, 0))
}

// testCell is the results of one cell with their store.
type testCell struct {
	*Results
	store *kvtest.Store
}

func newTestCell(t *testing.T) testCell {
	store := kvtest.NewStore()
	return testCell{mustLoad(t, store, 0), store}
}

func (c testCell) importAll(t *testing.T, source testCell, times SourceTimes, sequence uint64, now time.Duration) {
	c.BeginEntry(sequence, now)
	importer := c.NewImporter(c.store, times)
	for _, page := range source.store.Pairs() {
		require.NoError(t, importer.ImportPage(page.Key, page.Value))
	}
	c.Flush(c.store)
}

func (c testCell) countStoredItems(t *testing.T) (itemCount int) {
	require.NoError(t, scanUnexpired(c.store, 0, func(item, pageID) { itemCount++ }))
	return itemCount
}

func TestMovesBackAndForthStoreEachResultOnce(t *testing.T) {
	const resultCount, moveCount, messageDelay = 200, 20, 300 * time.Millisecond
	source, destination := newTestCell(t), newTestCell(t)
	addResults(t, source.Results, source.store, resultCount, 10*time.Minute)
	var now, spanTimeOffset time.Duration
	for move := range uint64(moveCount) {
		now += 5 * time.Second
		destination.importAll(t, source, newSourceTimes(-messageDelay, spanTimeOffset), resultCount+move, now)
		require.Equal(t, resultCount, destination.countStoredItems(t), "after move %d", move)
		source, destination, spanTimeOffset = destination, source, spanTimeOffset-messageDelay
	}
	source.BeginEntry(2*resultCount, 10*time.Minute-spanTimeOffset)
	match, err := source.Find(source.store, newIdentity(routing.Key{1}, 1), spanTimeOffset)
	require.NoError(t, err)
	require.True(t, match.IsFound)
}

func TestSpanThatReturnsAfterAnOutageKeepsItsResultsForLonger(t *testing.T) {
	const resultCount, outage = 100, time.Minute
	first, second := newTestCell(t), newTestCell(t)
	addResults(t, first.Results, first.store, resultCount, 10*time.Minute)
	second.importAll(t, first, newSourceTimes(0, 0), resultCount, 0)
	first.importAll(t, second, newSourceTimes(-outage, 0), resultCount, outage)
	first.BeginEntry(2*resultCount, 10*time.Minute+outage)
	match, err := first.Find(first.store, newIdentity(routing.Key{1}, 1), -outage)
	require.NoError(t, err)
	require.True(t, match.IsFound)
}

// The results of one request differ in 19 bits of their tags, so 4,000 of them have about 15 equal pairs.
func TestResultsOfManyPartitionsSurviveEqualTags(t *testing.T) {
	const partitionCount = 4000
	identify := func(partitionIndex int) Identity {
		request := &cellindexv1.DeleteObjectsRequest{RequestId: "id", PartitionKey: fmt.Sprintf("%04d", partitionIndex)}
		return Identify(routing.Key{}, request.Envelope())
	}
	source, destination := newTestCell(t), newTestCell(t)
	for i := range partitionCount {
		covered := &cellindexv1.KeyRange{Start: fmt.Sprintf("%04d", i), End: fmt.Sprintf("%04d", i+1)}
		result := Result{Response: (&cellindexv1.DeleteObjectsResponse{Covered: covered}).Envelope()}
		source.BeginEntry(uint64(i+1), 0)
		require.NoError(t, source.Add(identify(i), result, Retention{ExpiryTime: time.Minute}))
		source.Flush(source.store)
	}
	for sequence := range uint64(2) {
		destination.importAll(t, source, newSourceTimes(0, 0), sequence+1, 0)
	}
	for _, cell := range []testCell{source, destination} {
		require.Equal(t, partitionCount, cell.countStoredItems(t))
	}
	for _, results := range []*Results{source.Results, mustLoad(t, source.store, 0)} {
		pageCount := 0
		for range results.table.findPages(identify(0).requestHash) {
			pageCount++
		}
		require.Equal(t, partitionCount, pageCount)
	}
}

// getCountingReader counts the calls of Get.
type getCountingReader struct {
	kv.Reader
	getCount int
}

func (r *getCountingReader) Get(key []byte) ([]byte, bool, error) {
	r.getCount++
	return r.Reader.Get(key)
}

func TestLookupReadsAPageOnceForAllPartitionsInIt(t *testing.T) {
	const pageCount, partitionsPerPage = 3, 100
	identify := func(partitionIndex int) Identity {
		request := &cellindexv1.DeleteObjectsRequest{RequestId: "id", PartitionKey: fmt.Sprintf("%04d", partitionIndex)}
		return Identify(routing.Key{}, request.Envelope())
	}
	cell := newTestCell(t)
	for page := range pageCount {
		cell.BeginEntry(uint64(page+1), 0)
		for i := page * partitionsPerPage; i < (page+1)*partitionsPerPage; i++ {
			covered := &cellindexv1.KeyRange{Start: fmt.Sprintf("%04d", i), End: fmt.Sprintf("%04d", i+1)}
			result := Result{Response: (&cellindexv1.DeleteObjectsResponse{Covered: covered}).Envelope()}
			require.NoError(t, cell.Add(identify(i), result, Retention{ExpiryTime: time.Minute}))
		}
		cell.Flush(cell.store)
	}
	cell.BeginEntry(pageCount+1, 0)
	reader := &getCountingReader{Reader: cell.store}
	match, err := cell.Find(reader, identify(150), 0)
	require.NoError(t, err)
	require.True(t, match.IsFound)
	require.Equal(t, pageCount, reader.getCount)
}
