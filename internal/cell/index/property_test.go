package index

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// TestIndexMatchesModel compares random operation sequences with the model. A
// failure prints the -rapid.seed that reproduces it.
func TestIndexMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &comparison{fixture: drawFixture(t), model: newModel()}
		c.keys = rapid.SliceOfN(generateText(1, 4), 1, 6).Draw(t, "keys")
		c.usesLocks = rapid.IntRange(0, 2).Draw(t, "kind of bucket") == 2
		c.usesVersionPuts = rapid.Bool().Draw(t, "uses PutVersion")
		t.Repeat(map[string]func(*rapid.T){
			"mutate":        c.compareMutations,
			"get":           c.compareGet,
			"list objects":  c.compareListObjects,
			"list versions": c.compareListVersions,
			"list uploads":  c.compareListUploads,
			"repeat":        c.compareRepeatedCompletions,
			"resolve":       c.compareResolutions,
			"collect":       c.compareGarbage,
			"":              func(t *rapid.T) { requireEqualMessages(t, c.computeUsage(), c.getUsage()) },
		})
		if rapid.Bool().Draw(t, "finish the migration") {
			c.finishMigration()
			c.compareGet(t)
		}
		c.requireNoLeak(t)
	})
}

type comparison struct {
	*fixture
	*model
	keys          []string
	locationCount int
	// usesVersionPuts selects the runs that draw compareVersionPut.
	usesVersionPuts bool
	// hasSequencePerPartition is true for a bucket that can be split.
	hasSequencePerPartition bool
	// reusedLocationCount, unless it is 0, is the number of locations that each key uses.
	reusedLocationCount int
	// plannedSteps can be applied after any number of writes, and more than once.
	plannedSteps []*MigrationStep
	completions  []repeatedCompletion
	// keysByLocation is set unless locations are reused.
	keysByLocation map[string]string
}

type repeatedCompletion struct {
	request  *pb.CompleteMultipartUploadRequest
	expected *pb.CompleteMultipartUploadResponse
}

func (c *comparison) compareRepeatedCompletions(t *rapid.T) {
	for _, repeated := range c.completions {
		requireEqualMessages(t, repeated.expected, c.executeRequest(repeated.request).GetCompleteMultipartUpload())
	}
}

// compareResolutions covers the releases, which a small page of garbage does not read.
func (c *comparison) compareResolutions(t *rapid.T) {
	for location := range c.garbage {
		request := &pb.ResolveLocationRequest{
			BucketId: c.bucketID, Key: c.keysByLocation[location], Location: []byte(location), WriteDeadline: 1,
		}
		require.Equal(t, pb.ResolveLocationResponse_GARBAGE, c.executeRequest(request).GetResolveLocation().State)
	}
}

// drawFixture returns a bucket of either encoding. One with legacyRows stays so until advanceMigration.
func drawFixture(t *rapid.T) *fixture {
	return newFixtureAt(t, rapid.SampledFrom([]uint32{peerpb.ProtocolV4, peerpb.ProtocolV5}).Draw(t, "protocol"))
}

// advanceMigration raises the protocol version, and applies a short step that may be outdated.
func (c *comparison) advanceMigration(t *rapid.T) {
	if _, isFormatVersion1 := c.store.(formatVersion1Store); isFormatVersion1 {
		return
	}
	c.scope.ProtocolVersion = peerpb.ProtocolV5
	c.plannedSteps = append(c.plannedSteps, c.planMigration(MigrationLimits{
		WriteCount: rapid.IntRange(1, 3).Draw(t, "write count"), WriteSize: 1 << 20,
		ScanCount: rapid.IntRange(1, 100).Draw(t, "scan count"),
	}))
	age := rapid.IntRange(0, min(len(c.plannedSteps)-1, 2)).Draw(t, "age of the step")
	c.applyMigration(c.plannedSteps[len(c.plannedSteps)-1-age])
}

// compareMutations evaluates a batch, sometimes with a Lookahead that has been kept since an earlier one.
func (c *comparison) compareMutations(t *rapid.T) {
	if rapid.Bool().Draw(t, "look ahead") {
		c.evaluator.Flush(c.store)
		request := addressRequest(&pb.DeleteObjectRequest{Key: c.drawKey(t), VersionId: "null"})
		c.scope.Lookahead = &Lookahead{start: testBucketKey.Start(), request: request, evaluator: &c.evaluator}
		c.scope.Lookahead.rewriteCount = *c.evaluator.rewrites.getCounter(c.scope.Lookahead.start.Key)
		c.scope.Lookahead.insertionCount = c.evaluator.insertions.sumForRequest(request)
		require.NoError(t, c.scope.Lookahead.Read(c.store, c.scope.Revision))
		if rapid.Bool().Draw(t, "stop at the first survivor") {
			var bucket bucketReader
			require.NoError(t, bucket.loadRecord(c.store, c.scope.Lookahead.start))
			histories, err := bucket.scanPromotions(request)
			require.NoError(t, err)
			c.scope.Lookahead.histories = histories
		}
	}
	mutations := []func(*rapid.T){
		c.comparePut, c.compareDelete, c.comparePut, c.changeVersioning, c.comparePut, c.compareDelete,
		c.compareTagging, c.compareUploadPart, c.compareUploadPart, c.compareCompletion, c.compareAbort,
	}
	if c.scope.ProtocolVersion == peerpb.ProtocolV5 || c.lastOrdinal > 5 { // Legacy rows must accumulate first.
		mutations = append(mutations, c.advanceMigration, c.advanceMigration)
	}
	if c.usesLocks {
		mutations = append(mutations, c.listLockMutations()...)
	}
	if c.usesVersionPuts {
		mutations = append(mutations, slices.Repeat([]func(*rapid.T){c.compareVersionPut}, 4)...)
	}
	for range rapid.IntRange(1, 8).Draw(t, "batch size") {
		mutations[rapid.IntRange(0, len(mutations)-1).Draw(t, "mutation")](t)
	}
}

// generateText uses few characters, so that keys, prefixes and delimiters overlap.
func generateText(minLength, maxLength int) *rapid.Generator[string] {
	return rapid.StringOfN(rapid.RuneFrom([]rune("a/b\x00\U0010ffff")), minLength, maxLength, -1)
}

func (c *comparison) drawKey(t *rapid.T) string { return rapid.SampledFrom(c.keys).Draw(t, "key") }

// drawID returns no ID, an ID of key, or an ID that is gone or belongs elsewhere.
func (c *comparison) drawID(t *rapid.T, key string) string {
	ids := []string{
		"",
		"",
		"null",
		rapid.SampledFrom(append(slices.Sorted(maps.Keys(c.ordinals)), "")).Draw(t, "any ID"),
	}
	for _, existing := range c.histories[key] {
		ids = append(ids, existing.id)
	}
	return rapid.SampledFrom(ids).Draw(t, "ID")
}

var modelETags = []string{computeETag("x"), "y"}

func drawCondition(t *rapid.T) string {
	return rapid.SampledFrom(append([]string{"", "", "", "", "*"}, modelETags...)).Draw(t, "condition")
}

func (c *comparison) drawExtent(t *rapid.T, key string) extent {
	if c.reusedLocationCount > 0 {
		return extent{fmt.Sprint(key, rapid.IntRange(1, c.reusedLocationCount).Draw(t, "location")), minPartSize}
	}
	c.locationCount++
	location := fmt.Sprint("location-", c.locationCount)
	if c.keysByLocation == nil {
		c.keysByLocation = map[string]string{}
	}
	c.keysByLocation[location] = key
	return extent{location, minPartSize + int64(c.locationCount)}
}

// requireOutcome returns nil if the request was rejected, as expected.
func (c *comparison) requireOutcome(expected pb.Error_Reason, request pb.RequestBody) *pb.Response {
	response, err := c.tryRequest(request)
	require.Equal(c.t, expected, pb.AsError(err).GetReason(), "%v: %v", request, err)
	return response
}

// recordEntry adds an entry to the model and checks the ID that the index gave it.
func (c *comparison) recordEntry(added *modelEntry) {
	require.Equal(c.t, c.versioning != pb.Bucket_ENABLED, added.id == "null")
	require.True(c.t, added.id == "null" || c.ordinals[added.id] == 0, "ID %q is reused", added.id)
	if c.addEntry(added); c.usesVersionPuts {
		c.adoptWriteID(added)
	}
}

func (c *comparison) changeVersioning(t *rapid.T) {
	versioning := rapid.SampledFrom([]pb.Bucket_Versioning{
		pb.Bucket_ENABLED,
		pb.Bucket_SUSPENDED,
	}).Draw(t, "versioning")
	request := &pb.PutBucketVersioningRequest{Enabled: versioning == pb.Bucket_ENABLED}
	if c.hasObjectLock && !request.Enabled {
		c.requireRejection(pb.Error_INVALID_BUCKET_STATE, request)
		return
	}
	c.versioning = versioning
	c.executeRequest(request)
}

func (c *comparison) comparePut(t *rapid.T) {
	key := c.drawKey(t)
	offered := c.drawExtent(t, key)
	request := &pb.PutObjectRequest{
		Key: key, Etag: rapid.SampledFrom(modelETags).Draw(t, "ETag"),
		Size: offered.size, Location: []byte(offered.location), IfMatch: drawCondition(t),
	}
	if rapid.Bool().Draw(t, "negated") {
		request.IfMatch, request.IfNoneMatch = "", request.IfMatch
	}
	extents := map[int32]extent{0: offered}
	response := c.requireOutcome(c.checkConditions(request.Key, "", request.IfMatch, request.IfNoneMatch), request)
	if response != nil {
		c.recordEntry(&modelEntry{
			key:     request.Key,
			id:      response.GetPutObject().VersionId,
			etag:    request.Etag,
			extents: extents,
		})
	} else {
		c.discardExtents(extents)
	}
}

func (c *comparison) compareDelete(t *rapid.T) {
	key := c.drawKey(t)
	id, ifMatch, isVersioned := c.drawID(t, key), drawCondition(t), c.versioning != pb.Bucket_UNVERSIONED
	expected := c.checkConditions(key, id, ifMatch, "")
	if !isVersioned && id != "" && id != "null" {
		expected = pb.Error_INVALID_ARGUMENT
	}
	bypassesGovernance := c.hasObjectLock && rapid.Bool().Draw(t, "bypass")
	if expected == accepted && id != "" && c.isProtected(c.findEntry(key, id), bypassesGovernance) {
		expected = pb.Error_OBJECT_LOCKED
	}
	actual := c.requireOutcome(expected, &pb.DeleteObjectRequest{
		Key:              key,
		VersionId:        id,
		IfMatch:          ifMatch,
		BypassGovernance: bypassesGovernance,
	}).GetDeleteObject()
	switch {
	case actual == nil:
	case isVersioned && id == "":
		require.True(t, actual.DeleteMarker)
		c.recordEntry(&modelEntry{key: key, id: actual.VersionId, isDeleteMarker: true})
	default:
		removed := c.findEntry(key, id)
		require.Equal(t, removed != nil, actual.WriteId != 0)
		requireEqualMessages(t, &pb.DeleteObjectResponse{
			VersionId: id, DeleteMarker: removed != nil && removed.isDeleteMarker, WriteId: actual.WriteId,
		}, actual)
		c.removeEntry(key, id)
	}
}

func (c *comparison) compareTagging(t *rapid.T) {
	key := c.drawKey(t)
	id, tags := c.drawID(t, key), buildTags(rapid.IntRange(0, 2).Draw(t, "tag count"))
	target, expected := c.findEntry(key, id), c.checkConditions(key, id, "*", "")
	if target != nil && target.isDeleteMarker {
		expected = pb.Error_METHOD_NOT_ALLOWED
	}
	if c.requireOutcome(expected, &pb.PutObjectTaggingRequest{Key: key, VersionId: id, Tags: tags}) != nil {
		target.tags = tags
	}
}

// drawUpload returns an open upload, which may be new.
func (c *comparison) drawUpload(t *rapid.T) *modelEntry {
	if i := rapid.IntRange(0, len(c.uploads)).Draw(t, "upload"); i < len(c.uploads) {
		return c.uploads[i]
	}
	upload := &modelEntry{key: c.drawKey(t), extents: map[int32]extent{}}
	upload.id = c.createUpload(upload.key)
	upload.ordinal = c.allocateOrdinal()
	c.uploads = append(c.uploads, upload)
	return upload
}

func (c *comparison) compareUploadPart(t *rapid.T) {
	upload, number := c.drawUpload(t), rapid.Int32Range(1, 3).Draw(t, "part number")
	offered := c.drawExtent(t, upload.key)
	request := newPart(upload.id, number, offered.location)
	request.Key, request.Size = upload.key, offered.size
	c.executeRequest(request)
	if replaced, found := upload.extents[number]; found {
		c.garbage[replaced.location] = replaced.size
	}
	upload.extents[number] = offered
}

func (c *comparison) compareAbort(t *rapid.T) {
	upload := c.drawUpload(t)
	c.executeRequest(&pb.AbortMultipartUploadRequest{Key: upload.key, UploadId: upload.id})
	c.closeUpload(upload)
	c.discardExtents(upload.extents)
}

func (c *comparison) compareCompletion(t *rapid.T) {
	upload, ifNoneMatch := c.drawUpload(t), drawCondition(t)
	expected := c.checkConditions(upload.key, "", "", ifNoneMatch)
	listed, locations, unlisted := map[int32]extent{}, map[int32]string{}, maps.Clone(upload.extents)
	for _, number := range rapid.SliceOfN(rapid.Int32Range(1, 3), 1, 2).Draw(t, "part numbers") {
		listed[number], locations[number] = upload.extents[number], upload.extents[number].location
		delete(unlisted, number)
		if locations[number] == "" {
			expected = pb.Error_INVALID_PART
		}
	}
	request := newCompletion(upload.id, locations)
	request.Key, request.IfNoneMatch = upload.key, ifNoneMatch
	actual := c.requireOutcome(expected, request).GetCompleteMultipartUpload()
	if actual != nil {
		c.closeUpload(upload)
		c.discardExtents(unlisted)
		c.completions = append(c.completions, repeatedCompletion{request, actual})
		c.recordEntry(&modelEntry{key: upload.key, id: actual.VersionId, etag: actual.Etag, extents: listed})
	}
}

func (c *comparison) compareGet(t *rapid.T) {
	key := c.drawKey(t)
	id := c.drawID(t, key)
	target, expected := c.findEntry(key, id), c.checkConditions(key, id, "*", "")
	if target != nil && target.isDeleteMarker && id != "" {
		expected = pb.Error_METHOD_NOT_ALLOWED
	}
	actual := c.requireOutcome(expected, &pb.GetObjectRequest{
		Key:       key,
		VersionId: id,
		Range:     &pb.ByteRange{},
	}).GetGetObject()
	if actual == nil {
		return
	}
	requireEqualMessages(t, &pb.Object{
		Key:            key,
		VersionId:      target.id,
		Etag:           target.etag,
		Size:           target.sumSizes(),
		Tags:           target.tags,
		Retention:      target.retention,
		LegalHold:      target.hasLegalHold,
		WriteId:        actual.Object.WriteId,
		Location:       []byte(target.extents[0].location),
		PartCount:      int32(len(actual.Parts)),
		LastModifiedMs: c.scope.WallTime.UnixMilli(),
	}, actual.Object)
	if _, isSingle := target.extents[0]; !isSingle {
		actualExtents := map[int32]extent{}
		for _, part := range actual.Parts {
			actualExtents[part.PartNumber] = extent{string(part.Location), part.Size}
		}
		require.Equal(t, target.extents, actualExtents)
	}
}

func (c *comparison) drawListing(t *rapid.T) listing {
	return listing{
		prefix:    rapid.OneOf(rapid.Just(""), generateText(0, 2)).Draw(t, "prefix"),
		delimiter: generateText(0, 2).Draw(t, "delimiter"),
		marker:    rapid.OneOf(rapid.SampledFrom(c.keys), generateText(0, 3)).Draw(t, "marker"),
		limit:     rapid.SampledFrom([]int{2, 1, 1000, 3, 0}).Draw(t, "limit"),
	}
}

func describePage(entries []*pb.ObjectSummary, commonPrefixes []string, isTruncated bool, last [2]string) modelPage {
	actual := modelPage{isTruncated: isTruncated, last: last}
	for _, listed := range entries {
		actual.entries = append(actual.entries, listed.Key+":"+listed.VersionId)
	}
	for _, commonPrefix := range commonPrefixes {
		actual.entries = append(actual.entries, "<"+commonPrefix+">")
	}
	return actual
}

func (c *comparison) compareListObjects(t *rapid.T) {
	query := c.drawListing(t)
	objects := slices.DeleteFunc(c.listVersions(), func(e *modelEntry) bool {
		return e.isDeleteMarker || !c.isLatest(e)
	})
	expected := selectPage(objects, query, func(*modelEntry) bool { return false })
	expected.last[1] = ""
	actual := c.executeRequest(&pb.ListObjectsRequest{
		Prefix: query.prefix, Delimiter: query.delimiter, StartAfter: query.marker, MaxKeys: new(int32(query.limit)),
	}).GetListObjects()
	require.Equal(t,
		expected,
		describePage(actual.Objects, actual.CommonPrefixes, actual.IsTruncated, [2]string{actual.NextMarker}),
	)
}

func (c *comparison) compareListVersions(t *rapid.T) {
	query, id, markerOrdinal := c.drawListing(t), "", 0
	if query.marker != "" {
		id = c.drawID(t, query.marker)
	}
	switch marker := c.findEntry(query.marker, id); {
	case id == "":
	case marker != nil:
		markerOrdinal = marker.ordinal
	case id == "null":
		markerOrdinal = c.lastOrdinal + 1
	default:
		markerOrdinal = c.ordinals[id]
	}
	actual := c.executeRequest(&pb.ListObjectVersionsRequest{
		Prefix:          query.prefix,
		Delimiter:       query.delimiter,
		KeyMarker:       query.marker,
		VersionIdMarker: id,
		MaxKeys:         new(int32(query.limit)),
	}).GetListObjectVersions()
	selectAfter := func(ordinal int) modelPage {
		return selectPage(c.listVersions(), query, func(e *modelEntry) bool { return e.ordinal < ordinal })
	}
	expected := []modelPage{selectAfter(markerOrdinal)}
	// The IDs of two partitions have no order of creation, so that of another key can lie anywhere among the versions.
	if key := c.keysByID[id]; c.hasSequencePerPartition && id != "" && id != "null" && key != query.marker {
		expected = []modelPage{selectAfter(0)}
		for _, version := range c.histories[query.marker] {
			expected = append(expected, selectAfter(version.ordinal+1))
		}
	}
	last := [2]string{actual.NextKeyMarker, actual.NextVersionIdMarker}
	if count := len(actual.Versions); count > 0 && actual.Versions[count-1].Key == actual.NextKeyMarker {
		// The marker of a null entry is the text of its write ID, or empty if the key has no older entry.
		listed, history := actual.Versions[count-1], c.histories[actual.NextKeyMarker]
		isOldest := history[len(history)-1].id == listed.VersionId
		if listed.VersionId == "null" && (last[1] == sequence(listed.WriteId).String() || (last[1] == "" && isOldest)) {
			last[1] = "null"
		}
	}
	require.Contains(t, expected, describePage(actual.Versions, actual.CommonPrefixes, actual.IsTruncated, last))
	for _, listed := range actual.Versions {
		source := c.findEntry(listed.Key, listed.VersionId)
		requireEqualMessages(t, &pb.ObjectSummary{
			Key:            source.key,
			VersionId:      source.id,
			Etag:           source.etag,
			Size:           source.sumSizes(),
			WriteId:        listed.WriteId,
			IsLatest:       c.isLatest(source),
			DeleteMarker:   source.isDeleteMarker,
			LastModifiedMs: c.scope.WallTime.UnixMilli(),
		}, listed)
	}
}

func (c *comparison) compareListUploads(t *rapid.T) {
	query, marker := c.drawListing(t), &modelEntry{}
	if rapid.Bool().Draw(t, "resume at upload") {
		marker = c.drawUpload(t)
		query.marker = marker.key
	}
	sorted := slices.SortedFunc(slices.Values(c.uploads), func(a, b *modelEntry) int {
		return cmp.Or(strings.Compare(a.key, b.key), a.ordinal-b.ordinal)
	})
	expected := selectPage(sorted, query, func(e *modelEntry) bool {
		return marker.id != "" && e.ordinal > marker.ordinal
	})
	actual := c.executeRequest(&pb.ListMultipartUploadsRequest{
		Prefix:         query.prefix,
		Delimiter:      query.delimiter,
		KeyMarker:      query.marker,
		UploadIdMarker: marker.id,
		MaxUploads:     new(int32(query.limit)),
	}).GetListMultipartUploads()
	var entries []*pb.ObjectSummary
	for _, upload := range actual.Uploads {
		entries = append(entries, &pb.ObjectSummary{Key: upload.Key, VersionId: upload.UploadId})
	}
	last := [2]string{actual.NextKeyMarker, actual.NextUploadIdMarker}
	require.Equal(t, expected, describePage(entries, actual.CommonPrefixes, actual.IsTruncated, last))
}

func (c *comparison) compareGarbage(t *rapid.T) {
	records := c.fetchGarbage(rapid.Int32Range(0, 3).Draw(t, "page size"))
	require.Len(t, records, len(c.garbage))
	actual := map[string]int64{}
	for _, record := range records {
		actual[string(record.Location)] = record.Size
	}
	require.Equal(t, c.garbage, actual)
	records = slices.DeleteFunc(records, func(*pb.GarbageRecord) bool { return rapid.Bool().Draw(t, "retain") })
	c.acknowledgeGarbage(records...)
	for _, record := range records {
		delete(c.garbage, string(record.Location))
	}
}

// requireNoLeak empties and deletes the bucket. Every location must then be
// garbage, and after its acknowledgement only the bucket record may remain.
func (c *comparison) requireNoLeak(t *rapid.T) {
	c.deleteEverything()
	c.compareGarbage(t)
	c.acknowledgeGarbage(c.fetchGarbage(0)...)
	c.finishMigration()
	require.Equal(t, 1, c.moveToNewStore())
}

func (c *comparison) deleteEverything() {
	c.endAllLocks()
	for _, remaining := range c.listVersions() {
		c.deleteObject(remaining.key, remaining.id)
		c.discardExtents(remaining.extents)
	}
	for _, upload := range c.uploads {
		c.discardExtents(upload.extents)
	}
	c.executeRequest(&pb.DeleteBucketRequest{})
}
