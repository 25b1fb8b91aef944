package index

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// sortedRows is a RowWriter that checks the order which a table needs.
type sortedRows struct {
	t        require.TestingT
	sets     kv.Batch
	lastKeys [256]string
}

func (r *sortedRows) Set(key, value []byte) {
	require.NotNil(r.t, findRecordKind(key), "recordKinds lacks a row for key %x", key)
	require.Greater(r.t, string(key), r.lastKeys[key[0]])
	r.lastKeys[key[0]] = string(key)
	r.sets.Set(key, value)
}

func newSegment(offset int, versions ...*pb.ObjectVersion) *pb.ImportSegment {
	return &pb.ImportSegment{
		Account: testAccount, Bucket: testBucket, ImportId: "input", Versioning: pb.Bucket_ENABLED,
		Offset: int64(offset), Versions: versions,
	}
}

func newLastSegment(offset int, versions ...*pb.ObjectVersion) *pb.ImportSegment {
	segment := newSegment(offset, versions...)
	segment.IsLast = true
	return segment
}

func (f *fixture) getBucketScope() Scope { return f.buildScope(addressRequest(&pb.GetBucketRequest{})) }

func (f *fixture) addRoutineOptions(original *pb.ImportSegment) *pb.ImportSegment {
	segment := copySegmentHeader(original)
	segment.Versions, segment.Configuration = original.Versions, original.Configuration
	segment.Options = cmp.Or(original.Options.CloneVT(), &pb.ImportOptions{})
	if segment.IsLast && !f.omitsImportCount && !hasConfirmedCount(segment.Options) {
		segment.Options.ConfirmedVersionCount = new(segment.Offset + int64(len(segment.Versions)))
	}
	if !f.omitsLocationAcceptance {
		segment.Options.AcceptUnverifiedLocations = true
	}
	return segment
}

// importSegment does what a cell does for a batch. It runs each of beforeCommit after the encoding.
func (f *fixture) importSegment(segment *pb.ImportSegment, beforeCommit ...func()) error {
	scope := f.buildScope(addressRequest(&pb.GetBucketRequest{Bucket: segment.Bucket}))
	return f.importInScope(scope, segment, beforeCommit...)
}

func (f *fixture) importInScope(scope Scope, segment *pb.ImportSegment, beforeCommit ...func()) error {
	f.evaluator.Flush(f.store)
	defer f.evaluator.Flush(f.store)
	segment, rows := f.addRoutineOptions(segment), &sortedRows{t: f.t}
	opened, err := OpenImport(f.store, scope, segment, rows)
	if err != nil {
		return err
	}
	if err := opened.AddSegment(context.Background(), f.store, segment); err != nil {
		return err
	}
	opened.Close()
	for _, run := range beforeCommit {
		run()
	}
	if opened.NeedsPreparation() {
		if err := f.evaluator.PrepareImport(f.store, scope, opened); err != nil {
			return err
		}
	}
	if err := f.evaluator.CheckImport(f.store, opened); err != nil {
		return err
	}
	if err := f.evaluator.CommitImport(scope, opened); err != nil {
		return err
	}
	return rows.sets.ApplyTo(f.store)
}

func (f *fixture) exportVersions() (versions []*pb.ObjectVersion) {
	f.evaluator.Flush(f.store)
	export, err := OpenExport(f.store, routing.SingleKeySpan(f.getBucketScope().Key), testAccount, testBucket)
	require.NoError(f.t, err)
	require.NoError(f.t, export.ScanVersions(func(exported *pb.ObjectVersion) error {
		versions = append(versions, exported)
		return nil
	}))
	require.Len(f.t, versions, int(export.CountVersions()))
	return versions
}

func (f *fixture) cancelImport() bool {
	request := &pb.CancelImportRequest{Account: testAccount, Bucket: testBucket}
	isCanceled, err := f.evaluator.CancelImport(f.store, f.getBucketScope(), request)
	require.NoError(f.t, err)
	return isCanceled
}

func newMultipartVersion(key, id string) *pb.ObjectVersion {
	return &pb.ObjectVersion{Key: key, VersionId: id, Size: 7, Etag: "etag-2", Parts: []*pb.Part{
		{PartNumber: 2, Size: 3, Etag: computeETag(id), Location: []byte(key + id + "-2"), LastModifiedMs: 1e12},
		{PartNumber: 9, Size: 4, Checksum: "crc", Location: []byte(key + id + "-9"), LastModifiedMs: 2e12},
	}}
}

// drawVersions mixes the IDs of an index, in any order, with those of other systems.
func drawVersions(t *rapid.T, hasWriteIDs bool) (versions []*pb.ObjectVersion) {
	ids := rapid.SampledFrom([]string{
		nullVersionID, "0006000000000001", "0006000000000002", "0006000000000003", "0000000100000000",
		"00000000ffffffff", "0000000000000001", "fffffffffffffffe", "3HL4kqtJlcpXroDTDmJ+rmSpXd3dIbrHY", "v1", "é",
	})
	for _, key := range []string{"a", "a\x00", "a/b", "é"} {
		for rank, id := range rapid.SliceOfDistinct(ids, rapid.ID).Draw(t, "IDs") {
			next := rapid.SampledFrom([]*pb.ObjectVersion{
				{Key: key, VersionId: id, DeleteMarker: true},
				newMultipartVersion(key, id),
				{
					Key:            key,
					VersionId:      id,
					Size:           6 << 30,
					Etag:           `"` + computeETag(id) + `"`,
					Location:       []byte(key + id),
					ContentType:    "a/b",
					SystemMetadata: &pb.SystemMetadata{StorageClass: "GLACIER"},
					UserMetadata:   map[string]string{"name": id},
					Tags:           []*pb.Tag{{Key: "tag", Value: id}},
				},
			}).Draw(t, "version")
			next.LastModifiedMs = minLastModifiedMs + rapid.Int64Range(1, 5).Draw(t, "time")
			if hasWriteIDs {
				next.WriteId = 0x0006000000000004 - int64(rank)
			}
			next.NewerVersionCount = uint32(rank)
			if rank == 0 {
				next.IsLatest = new(true)
			}
			versions = append(versions, next)
			versions[0].BucketVersioning, versions[0].BucketVersionCount = pb.Bucket_ENABLED, new(int64(len(versions)))
		}
	}
	return versions
}

func TestImportedVersionsBehaveLikeWrittenOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hasWriteIDs := rapid.Bool().Draw(t, "hasWriteIDs")
		f, versions := newEmptyFixture(t), drawVersions(t, hasWriteIDs)
		for count := 0; count < len(versions); {
			offset := rapid.IntRange(0, count).Draw(t, "offset")
			count = rapid.IntRange(count+1, len(versions)).Draw(t, "end")
			require.NoError(t, f.importSegment(newSegment(offset, versions[offset:count]...)))
			f.requireRejection(pb.Error_NO_SUCH_BUCKET, &pb.ListObjectsRequest{})
		}
		require.NoError(t, f.importSegment(newLastSegment(len(versions))))
		exported := f.exportVersions()
		for _, version := range exported {
			if !hasWriteIDs {
				version.WriteId = 0
			}
		}
		requireEqualMessages(t, newSegment(0, versions...), newSegment(0, exported...))

		var expectedLocations []string
		for i, deleted := range versions {
			// A new version precedes the imported ones, and deleting it promotes the next.
			f.deleteObject(deleted.Key, f.putObject(deleted.Key, ""))
			if !deleted.DeleteMarker {
				require.Equal(t, deleted.VersionId, f.getObject(deleted.Key, "").VersionId)
			}
			require.Equal(t, deleted.DeleteMarker, f.deleteObject(deleted.Key, deleted.VersionId).DeleteMarker)
			f.requireListedAfter(deleted, versions[i+1:])
			for _, part := range append(deleted.Parts, &pb.Part{Location: deleted.Location}) {
				expectedLocations = append(expectedLocations, string(part.Location))
			}
		}
		expectedLocations = slices.DeleteFunc(expectedLocations, func(location string) bool { return location == "" })
		require.ElementsMatch(t, expectedLocations, f.listGarbageLocations())
		f.executeRequest(&pb.DeleteBucketRequest{})
	})
}

// requireListedAfter lists one version at a time, and reads each by its ID.
func (f *fixture) requireListedAfter(marker *pb.ObjectVersion, expected []*pb.ObjectVersion) {
	request := &pb.ListObjectVersionsRequest{
		KeyMarker:       marker.Key,
		VersionIdMarker: marker.VersionId,
		MaxKeys:         new(int32(1)),
	}
	for _, next := range expected {
		page := f.executeRequest(request).GetListObjectVersions()
		require.Equal(f.t, next.Key+"/"+next.VersionId, page.Versions[0].Key+"/"+page.Versions[0].VersionId)
		request.KeyMarker, request.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
		if !next.DeleteMarker {
			require.Equal(f.t, next.Etag, f.getObject(next.Key, next.VersionId).Etag)
		}
	}
}

func TestExportOfAnIndexNeedsNoAliases(t *testing.T) {
	source := newFixture(t)
	source.scope.MinIdentifier = 1 << 50
	source.putKeys("a", "b")
	source.enableVersioning()
	source.putKeys("a", "a")
	source.deleteObject("b", "")
	source.suspendVersioning()
	source.putKeys("b")
	segment, destination := newLastSegment(0, source.exportVersions()...), newEmptyFixture(t)
	destination.scope.MinIdentifier = 1 << 51
	segment.Versioning = segment.Versions[0].BucketVersioning
	require.NoError(t, destination.importSegment(segment))
	requireEqualMessages(t, newSegment(0, segment.Versions...), newSegment(0, destination.exportVersions()...))
	requireEqualMessages(t, source.getUsage(), destination.getUsage())
	require.NoError(t, kv.Scan(destination.store, kv.PrefixRange([]byte{importKeyspace}), func(key, _ []byte) error {
		require.Equal(t, importRecordLayout.encodeKey(destination.getBucketScope().Key), key)
		return nil
	}))
}

func TestImportRejectsInvalidSequences(t *testing.T) {
	first := &pb.ObjectVersion{Key: "b", VersionId: "v1"}
	for expected, invalid := range map[string]*pb.ObjectVersion{
		"expected at least the preceding": {Key: "a"},
		"lacks its latest version":        {Key: "c", NewerVersionCount: 1},
		"expected a positive one below":   {Key: "b", VersionId: "v0", WriteId: minWriteIDLimit},
		"Unix time in milliseconds":       {Key: "c", LastModifiedMs: 1_800_000_000},
		"expected valid UTF-8":            {Key: "c", UserMetadata: map[string]string{"name": "\xff"}},
		"line 2: key \"c\" lacks":         {Key: "c", IsLatest: new(false)},
		"already has a latest version":    {Key: "b", VersionId: "v0", IsLatest: new(true)},
		"the input has 1 newer versions":  {Key: "b", VersionId: "v0", NewerVersionCount: 2},
		"line 7: size is 1, but key":      {Key: "c", Size: 1, LineNumber: 7},
		"repeats an earlier one":          {Key: "b", VersionId: "v1", DeleteMarker: true},
		"the total of its parts":          {Key: "c", Parts: newMultipartVersion("c", "").Parts},
		"delete_marker is set together":   {Key: "c", DeleteMarker: true, Location: []byte("lost")},
	} {
		f := newEmptyFixture(t)
		require.ErrorContains(t, f.importSegment(newSegment(0, first, invalid)), expected)
		require.NoError(t, f.importSegment(newSegment(0, first)))
		require.ErrorContains(t, f.importSegment(newSegment(1, invalid)), expected)
		require.ErrorIs(t, f.importSegment(newLastSegment(2)), pb.Error_PRECONDITION_FAILED)
	}
}

func TestIncompleteImportExcludesOtherCreations(t *testing.T) {
	f, other := newEmptyFixture(t), newLastSegment(0)
	other.ImportId = "other"
	require.NoError(t, f.importSegment(newSegment(0, &pb.ObjectVersion{Key: "a"})))
	f.requireRejection(pb.Error_BUCKET_ALREADY_OWNED_BY_YOU, &pb.CreateBucketRequest{})
	require.ErrorContains(t, f.importSegment(other), "incomplete import")
	require.NoError(t, f.importSegment(newLastSegment(1)))
	require.ErrorIs(t, f.importSegment(other), pb.Error_BUCKET_NOT_EMPTY)
	require.False(t, f.cancelImport())
}

func TestBatchIsRejectedIfItsBucketIsCreatedMeanwhile(t *testing.T) {
	f := newEmptyFixture(t)
	createBucket := func() { f.executeRequest(&pb.CreateBucketRequest{}) }
	require.ErrorContains(t, f.importSegment(newLastSegment(0, &pb.ObjectVersion{Key: "a"}), createBucket), "changed")
	require.Empty(t, f.exportVersions())
}

func TestCancelRestoresAnEmptyBucketAndKeepsItsGarbage(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.importSegment(newLastSegment(0, newMultipartVersion("a", "v1"))))
	f.deleteObject("a", "v1")
	require.NoError(t, f.importSegment(newSegment(0, newMultipartVersion("b", "v1"))))
	require.True(t, f.cancelImport())

	require.Equal(t, f.bucketID, f.executeRequest(&pb.GetBucketRequest{}).GetGetBucket().Bucket.BucketId)
	require.Equal(t, []string{"av1-2", "av1-9"}, f.listGarbageLocations())
	f.acknowledgeGarbage(f.fetchGarbage(0)...)
	f.finishMigration()
	require.Equal(t, 2, f.moveToNewStore(), "only the bucket record and the configuration remain")
}

func TestVersionIDThatNoImportHasStoredIsInvalid(t *testing.T) {
	f := newEmptyFixture(t)
	require.NoError(t, f.importSegment(newLastSegment(0, &pb.ObjectVersion{Key: "a", VersionId: "v1"})))
	f.requireRejection(pb.Error_INVALID_ARGUMENT, &pb.DeleteObjectRequest{Key: "b", VersionId: "v1"})
	f.requireRejection(pb.Error_INVALID_ARGUMENT, &pb.GetObjectRequest{Key: "a", VersionId: "ffffffffffffffff"})
	f.requireRejection(pb.Error_NO_SUCH_VERSION, &pb.GetObjectRequest{Key: "a", VersionId: minKeptSequence.String()})
}

func TestCopyDoesNotGiveANewerObjectTheWriteIDOfAnOlderOne(t *testing.T) {
	for _, steps := range []string{"", "enable", "suspend", "put:Z enable", "enable put:Z suspend"} {
		for _, hasWriteIDs := range []bool{true, false} {
			source, destination := buildHistory(t, steps+" put:A"), newEmptyFixture(t)
			olderID := source.getObject("k", "").WriteId
			source.applySteps("put:B")
			segment := newLastSegment(0, source.exportVersions()...)
			segment.Versioning = segment.Versions[0].BucketVersioning
			for _, version := range segment.Versions {
				if !hasWriteIDs {
					version.WriteId = 0
				}
			}
			require.NoError(t, destination.importSegment(segment), steps)

			deletion := &pb.DeleteObjectRequest{Key: "k", IfMatchWriteId: &olderID}
			destination.requireRejection(pb.Error_PRECONDITION_FAILED, deletion)
			copiedID := destination.getObject("k", "").WriteId
			if hasWriteIDs {
				require.Equal(t, source.getObject("k", "").WriteId, copiedID, steps)
				copied := destination.exportVersions()
				requireEqualMessages(t, newSegment(0, segment.Versions...), newSegment(0, copied...))
			}
			destination.putObject("k", "C")
			require.Greater(t, destination.getObject("k", "").WriteId, copiedID, steps)
		}
	}
}

func TestWriteAfterAnImportRepeatsNoAliasedVersionID(t *testing.T) {
	const newestID = 1 << 50
	f := newEmptyFixture(t)
	f.scope.MinIdentifier = newestID - 1<<20
	var versions []*pb.ObjectVersion
	for offset := range 1 << 12 {
		versions = append(versions, &pb.ObjectVersion{Key: "a", VersionId: fmt.Sprintf("%016x", newestID+offset)})
	}
	require.NoError(t, f.importSegment(newLastSegment(0, versions...)))
	require.Greater(t, f.putObject("a", ""), versions[len(versions)-1].VersionId)
	require.NoError(t, newEmptyFixture(t).importSegment(newLastSegment(0, f.exportVersions()...)))
}
