package index

import (
	"crypto/md5"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index/indextest"
)

const (
	testAccount = "acme"
	testBucket  = "photos"
)

var testHasher, _ = routing.NewHasher(make([]byte, routing.HashSeedSize), 2)

// fixture runs requests against an in-memory store. Consecutive mutations share
// a batch, which the next read ends.
type fixture struct {
	prefetcher Prefetcher
	t          require.TestingT
	store      kv.Transaction
	reader     Reader
	evaluator  Evaluator
	scope      Scope
	bucketID   string
	isOverdue  bool
	// omitsImportCount and omitsLocationAcceptance keep importSegment from adding those options.
	omitsImportCount, omitsLocationAcceptance bool
	// routeRequest, if set, answers tryRequest instead of store.
	routeRequest func(*pb.Request) (*pb.Response, error)
}

func newEmptyFixture(t require.TestingT) *fixture {
	return &fixture{
		t:     t,
		store: guardedStore{kvtest.NewStore(), t},
		scope: Scope{
			Span:     routing.FullSpan,
			Time:     time.Minute,
			WallTime: time.UnixMilli(fixtureTimeMs), EntryWallTime: time.UnixMilli(fixtureTimeMs),
			Offers: new(OfferLog),

			ProtocolVersion: peerpb.CurrentProtocol, IsRegionUpgraded: true,
		},
	}
}

// newFixture returns a fixture in which testBucket exists.
func newFixture(t require.TestingT) *fixture { return newFixtureAt(t, peerpb.CurrentProtocol) }

func newFixtureAt(t require.TestingT, protocolVersion uint32) *fixture {
	f := newEmptyFixture(t)
	f.scope.ProtocolVersion = protocolVersion
	f.bucketID = f.executeRequest(&pb.CreateBucketRequest{}).GetCreateBucket().BucketId
	return f
}

// addressRequest fills in the account and bucket that body leaves empty.
func addressRequest(body pb.RequestBody) *pb.Request {
	message := body.ProtoReflect()
	for name, value := range map[protoreflect.Name]string{"account": testAccount, "bucket": testBucket} {
		if field := message.Descriptor().Fields().ByName(name); field != nil && !message.Has(field) {
			message.Set(field, protoreflect.ValueOfString(value))
		}
	}
	return body.Envelope()
}

func (f *fixture) buildScope(request *pb.Request) Scope {
	scope := f.scope
	var spanScoped bool
	scope.Key, spanScoped = request.StartKey()
	if !spanScoped {
		scope.Key = testHasher.Key(request.Account(), request.Bucket())
	}
	return scope
}

func (f *fixture) tryInScope(scope Scope, request *pb.Request) (*pb.Response, error) {
	if err := Validate(request); err != nil {
		return nil, err
	}
	if request.IsMutation() {
		f.prefetcher.Prefetch(f.store, scope.Key, scope.Span, request)
		return f.evaluateWithLookahead(f.store, scope, request)
	}
	f.evaluator.Flush(f.store)
	response, err := f.read(f.store, scope, request)
	return indextest.ReceiveResponse(response), err
}

// evaluateWithLookahead performs a long scan at once.
func (f *fixture) evaluateWithLookahead(store kv.Transaction, scope Scope, request *pb.Request) (*pb.Response, error) {
	response, err := f.evaluator.Evaluate(store, scope, request)
	longScan, isLong := errors.AsType[*LongScanError](err)
	if !isLong {
		return response, err
	}
	f.evaluator.Flush(store)
	scope.Lookahead = longScan.Lookahead
	require.NoError(f.t, scope.Lookahead.Read(store, scope.Revision))
	return f.evaluator.Evaluate(store, scope, request)
}

// read delivers the page of a FetchGarbage, as a cell does.
func (f *fixture) read(view kv.Reader, scope Scope, request *pb.Request) (*pb.Response, error) {
	if request.GetFetchGarbage() == nil {
		return f.reader.Read(view, scope, request)
	}
	page, err := FetchGarbage(view, scope, request.GetFetchGarbage(), func() bool { return f.isOverdue })
	if err != nil {
		return nil, err
	}
	return f.evaluator.DeliverGarbage(f.store, scope, page)
}

func (f *fixture) tryRequest(body pb.RequestBody) (*pb.Response, error) {
	request := addressRequest(body)
	if f.routeRequest != nil {
		return f.routeRequest(request)
	}
	return f.tryInScope(f.buildScope(request), request)
}

func (f *fixture) executeRequest(body pb.RequestBody) *pb.Response {
	response, err := f.tryRequest(body)
	require.NoError(f.t, err)
	return response
}

func (f *fixture) getRejection(body pb.RequestBody) *pb.Error {
	_, err := f.tryRequest(body)
	require.Equal(f.t, pb.Error_REJECTED, pb.AsError(err).GetOutcome(), "%v: %v", body, err)
	return pb.AsError(err)
}

func (f *fixture) requireRejection(expected pb.Error_Reason, body pb.RequestBody) {
	require.ErrorIs(f.t, f.getRejection(body), expected)
}

func computeETag(content string) string { return fmt.Sprintf("%x", md5.Sum([]byte(content))) }

// newPut returns a PUT whose size and ETag are those of the text of its location.
func newPut(key, location string) *pb.PutObjectRequest {
	return &pb.PutObjectRequest{
		Key:      key,
		Size:     int64(len(location)),
		Etag:     computeETag(location),
		Location: []byte(location),
	}
}

func (f *fixture) putObject(key, location string) (versionID string) {
	return f.executeRequest(newPut(key, location)).GetPutObject().VersionId
}

func (f *fixture) putKeys(keys ...string) {
	for _, key := range keys {
		f.putObject(key, "")
	}
}

func (f *fixture) getObject(key, versionID string) *pb.Object {
	return f.executeRequest(&pb.GetObjectRequest{Key: key, VersionId: versionID}).GetGetObject().Object
}

func (f *fixture) deleteObject(key, versionID string) *pb.DeleteObjectResponse {
	return f.executeRequest(&pb.DeleteObjectRequest{Key: key, VersionId: versionID}).GetDeleteObject()
}

func (f *fixture) enableVersioning()  { f.executeRequest(&pb.PutBucketVersioningRequest{Enabled: true}) }
func (f *fixture) suspendVersioning() { f.executeRequest(&pb.PutBucketVersioningRequest{}) }

// getUsage omits the storage classes, after it has checked that they add up to the totals.
func (f *fixture) getUsage() *pb.GetBucketUsageResponse {
	usage := f.getUsageWithClasses()
	if len(usage.StorageClasses) > 0 {
		var sums [4]int64
		for _, class := range usage.StorageClasses {
			for i, count := range [...]int64{
				class.ObjectCount, class.ObjectBytes, class.NoncurrentVersionCount, class.NoncurrentVersionBytes,
			} {
				require.GreaterOrEqual(f.t, count, int64(0), "usage: %v", usage)
				sums[i] += count
			}
		}
		require.Equal(f.t, [...]int64{
			usage.ObjectCount, usage.ObjectBytes, usage.NoncurrentVersionCount, usage.NoncurrentVersionBytes,
		}, sums, "usage: %v", usage)
	}
	usage.StorageClasses = nil
	return usage
}

func (f *fixture) getUsageWithClasses() *pb.GetBucketUsageResponse {
	return f.executeRequest(&pb.GetBucketUsageRequest{}).GetGetBucketUsage()
}

// fetchGarbage scans all garbage in pages of pageSize.
func (f *fixture) fetchGarbage(pageSize int32) (records []*pb.GarbageRecord) {
	for request := (&pb.FetchGarbageRequest{MaxRecords: pageSize}); ; {
		page := f.executeRequest(request).GetFetchGarbage()
		records = append(records, page.Records...)
		request.Cursor = page.NextCursor
		if request.Cursor == nil {
			return records
		}
	}
}

func (f *fixture) listGarbageLocations() (locations []string) {
	for _, record := range f.fetchGarbage(0) {
		locations = append(locations, string(record.Location))
	}
	slices.Sort(locations)
	return locations
}

func (f *fixture) acknowledgeGarbage(records ...*pb.GarbageRecord) {
	for chunk := range slices.Chunk(records, maxPageSize) {
		request := &pb.AcknowledgeGarbageRequest{}
		for _, record := range chunk {
			request.RecordIds = append(request.RecordIds, record.RecordId)
		}
		require.EqualValues(f.t, len(chunk), f.executeRequest(request).GetAcknowledgeGarbage().ProcessedCount)
	}
}

// moveToNewStore copies the keyspaces, as a move does, and drops all other state.
func (f *fixture) moveToNewStore() (keyCount int) {
	f.evaluator.Flush(f.store)
	destination := guardedStore{kvtest.NewStore(), f.t}
	for _, space := range Keyspaces() {
		require.NoError(f.t, kv.Scan(f.store, encodeSpanRange(space, routing.FullSpan), func(key, value []byte) error {
			destination.Set(key, value)
			keyCount++
			return nil
		}))
	}
	f.store, f.reader, f.evaluator, f.scope.Offers = destination, Reader{}, Evaluator{}, new(OfferLog)
	return keyCount
}

// formatEntries merges keys and common prefixes, the latter in angle brackets.
func formatEntries(objects []*pb.ObjectSummary, commonPrefixes []string) string {
	var entries []string
	for len(objects)+len(commonPrefixes) > 0 {
		if len(objects) == 0 || (len(commonPrefixes) > 0 && commonPrefixes[0] < objects[0].Key) {
			entries, commonPrefixes = append(entries, "<"+commonPrefixes[0]+">"), commonPrefixes[1:]
		} else {
			entries, objects = append(entries, objects[0].Key), objects[1:]
		}
	}
	return strings.Join(entries, " ")
}

// listPages follows continuation tokens and separates the pages by " ; ".
func (f *fixture) listPages(request *pb.ListObjectsRequest) string {
	var pages []string
	for {
		page := f.executeRequest(request).GetListObjects()
		pages = append(pages, formatEntries(page.Objects, page.CommonPrefixes))
		require.Equal(f.t, page.IsTruncated, page.NextContinuationToken != "")
		request.ContinuationToken = page.NextContinuationToken
		if !page.IsTruncated {
			return strings.Join(pages, " ; ")
		}
	}
}

func requireEqualMessages(t require.TestingT, expected, actual proto.Message) {
	if !proto.Equal(expected, actual) {
		require.Fail(t, "messages differ", "expected: %v\nactual:   %v", expected, actual)
	}
}
