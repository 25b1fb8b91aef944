package index

import (
	"bytes"
	"cmp"
	"math"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxSkippedBucketCount bounds the work of a page that finds only garbage
// within its grace period.
const maxSkippedBucketCount = 4096

// garbageFetch collects one page of garbage records.
type garbageFetch struct {
	view  kv.Reader
	start recordID
	limit int
	// Chunks up to dueTime have passed their grace period.
	dueTime  time.Duration
	response cellindexv1.FetchGarbageResponse
}

func fetchGarbage(view kv.Reader, scope Scope, request *cellindexv1.FetchGarbageRequest) (*cellindexv1.Response, error) {
	requested, start, err := parseGarbagePosition(request)
	if err != nil {
		return nil, err
	}
	fetch := garbageFetch{
		view:    view,
		start:   start,
		limit:   min(cmp.Or(int(request.MaxRecords), maxPageSize), maxPageSize),
		dueTime: scope.Time - scope.GarbageGracePeriod,
	}
	owned, _ := requested.Intersect(scope.Span)
	chunks, err := view.NewIterator(encodeSpanRange(garbageKeyspace, owned))
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(fetch.scanChunks(chunks), chunks.Close()); err != nil {
		return nil, err
	}
	if !fetch.hasEnded() && owned.Last != requested.Last {
		fetch.endBefore(recordID{routingKey: owned.Last.Next()})
	}
	return fetch.response.Envelope(), nil
}

func parseGarbagePosition(request *cellindexv1.FetchGarbageRequest) (routing.Span, recordID, error) {
	span, err := parseOptionalSpan(request.Span)
	if err != nil || len(request.Cursor) == 0 {
		return span, recordID{routingKey: span.First}, err
	}
	start, err := parseRecordID("cursor", request.Cursor)
	if err == nil && !span.Contains(start.routingKey) {
		err = newInvalidArgument("cursor is at routing key %s, expected a key in span %s", start.routingKey, span)
	}
	return span, start, err
}

func (f *garbageFetch) endBefore(next recordID) { f.response.NextCursor = next.encode() }

func (f *garbageFetch) hasEnded() bool { return f.response.NextCursor != nil }

func (f *garbageFetch) scanChunks(chunks kv.Iterator) error {
	var chunk garbageChunk
	skippedBucketCount := 0
	for valid := chunks.SeekGE(encodeSequenceKey(garbageKeyspace, f.start.routingKey, f.start.chunk)); valid && !f.hasEnded(); {
		routingKey, number, err := decodeSequenceKey(chunks.Key())
		if err := cmp.Or(err, chunk.decode(chunks.Value())); err != nil {
			return err
		}
		first := recordID{routingKey: routingKey, chunk: number}
		if routingKey == f.start.routingKey && number == f.start.chunk {
			first = f.start
		}
		switch {
		case chunk.spanTime <= f.dueTime:
			if err := f.addChunk(first, &chunk); err != nil {
				return err
			}
			valid = chunks.Next()
		case skippedBucketCount == maxSkippedBucketCount:
			f.endBefore(first)
		default:
			skippedBucketCount++
			valid = chunks.SeekGE(encodeSequenceKey(garbageKeyspace, routingKey, math.MaxUint64))
		}
	}
	return nil
}

// addChunk adds the records of chunk from first until the page ends.
func (f *garbageFetch) addChunk(first recordID, chunk *garbageChunk) error {
	for _, item := range chunk.items {
		if item.ordinal < first.ordinal || f.hasEnded() {
			continue
		}
		owner := bucketID{first.routingKey, item.generation}.String()
		addRecord := func(partNumber int32, location []byte, size int64) {
			id := recordID{first.routingKey, first.chunk, item.ordinal, partNumber}
			if len(f.response.Records) == f.limit {
				f.endBefore(id)
				return
			}
			f.response.Records = append(f.response.Records, &cellindexv1.GarbageRecord{
				RecordId: id.encode(), BucketId: owner, Location: bytes.Clone(location), Size: size, CreationTimeMs: chunk.wallTimeMs,
			})
		}
		if item.upload == 0 {
			addRecord(0, item.location, item.records.bytes)
			continue
		}
		firstPart := int32(1)
		if item.ordinal == first.ordinal {
			firstPart = max(firstPart, first.partNumber)
		}
		err := partSet{f.view, first.routingKey, item.upload}.scan(firstPart, func(part *partRecord) error {
			if addRecord(part.number, part.location, part.size); f.hasEnded() {
				return kv.ErrStopScan
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
