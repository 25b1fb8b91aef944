package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// importSegments imports each of segments as one batch, until one fails.
func (f *fixture) importSegments(options *pb.ImportOptions, segments ...*pb.ImportSegment) error {
	for _, segment := range segments {
		segment.Options = options
		if err := f.importSegment(segment); err != nil {
			return err
		}
	}
	return nil
}

// splitIntoSegments returns a whole import.
func splitIntoSegments(versions []*pb.ObjectVersion, segmentLength int) (segments []*pb.ImportSegment) {
	for chunk := range slices.Chunk(versions, segmentLength) {
		segments = append(segments, newSegment(len(segments)*segmentLength, chunk...))
	}
	segments[len(segments)-1].IsLast = true
	return segments
}

// requireErrorText expects no error if expected is empty.
func requireErrorText(t *testing.T, expected string, actual error) {
	t.Helper()
	if expected == "" {
		require.NoError(t, actual)
	} else {
		require.ErrorContains(t, actual, expected)
	}
}

func TestImportChecksSpanItsBatches(t *testing.T) {
	type versions = []*pb.ObjectVersion
	location, two, three := []byte("A"), new(int64(2)), new(int64(3))
	parts := []*pb.Part{{PartNumber: 1, Location: location}}
	for _, test := range []struct {
		versions      versions
		expectedError string
		// accepting are the options that accept an invalid import.
		accepting *pb.ImportOptions
	}{
		{
			versions{{Key: "a", Location: location, BucketVersionCount: two}, {Key: "a", VersionId: "1", Parts: parts}},
			"", nil,
		},
		{versions{{Key: "a", WriteId: 1, BucketVersionCount: two}, {Key: "b"}}, "", nil},
		{
			versions{{Key: "a", Location: location, BucketVersionCount: two}, {Key: "b", Location: location}},
			"line 2: a location has another key in line 1", &pb.ImportOptions{AllowSharedLocations: true},
		},
		{
			versions{
				{Key: "a", Parts: parts, LineNumber: 9, BucketVersionCount: two},
				{Key: "b", Location: location, LineNumber: 4},
			},
			"line 9: a location has another key in line 4", &pb.ImportOptions{AllowSharedLocations: true},
		},
		{
			versions{{Key: "a", BucketVersionCount: two}, {Key: "b", Size: 1}},
			"has no location", &pb.ImportOptions{AllowMissingLocations: true},
		},
		{
			versions{{Key: "a", BucketVersionCount: three}, {Key: "b"}},
			"the export is truncated", &pb.ImportOptions{ConfirmedVersionCount: two},
		},
		{
			versions{{Key: "a"}, {Key: "b"}},
			"no line has bucketVersionCount", &pb.ImportOptions{ConfirmedVersionCount: two},
		},
		{
			versions{{Key: "a"}, {Key: "a", VersionId: "v1", NewerVersionCount: 2}},
			"newerVersionCount is 2", &pb.ImportOptions{ConfirmedVersionCount: two},
		},
	} {
		for _, segmentLength := range []int{1, 2} {
			f, segments := newEmptyFixture(t), splitIntoSegments(test.versions, segmentLength)
			f.omitsImportCount = true
			requireErrorText(t, test.expectedError, f.importSegments(nil, segments...))
			require.NoError(t, f.importSegments(test.accepting, segments...))
			require.Len(t, f.exportVersions(), 2)
		}
	}
}

func TestImportOfALocationNeedsAcceptance(t *testing.T) {
	for name, steps := range map[string]func(*history){
		"the source serves it": func(*history) {},
		"the source has freed it": func(h *history) {
			h.applySteps("delete")
			h.acknowledgeGarbage(h.fetchGarbage(0)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := buildHistory(t, "put:A")
			h.omitsLocationAcceptance = true
			exported := h.exportVersions()[0]
			steps(h)
			for i, imported := range []*pb.ObjectVersion{exported, newMultipartVersion("k", "v1")} {
				segment := newLastSegment(0, imported)
				segment.Bucket = fmt.Sprint("copy-", i)
				require.ErrorContains(t, h.importSegment(segment), "rewrite the locations")
				h.requireRejection(pb.Error_NO_SUCH_BUCKET, &pb.GetBucketRequest{Bucket: segment.Bucket})
				require.NoError(t, h.importSegments(&pb.ImportOptions{AcceptUnverifiedLocations: true}, segment))
			}
		})
	}
}

func TestImportWithoutLocationsNeedsNoAcceptance(t *testing.T) {
	f := newEmptyFixture(t)
	f.omitsLocationAcceptance = true
	require.NoError(t, f.importSegment(newLastSegment(0, &pb.ObjectVersion{Key: "a"})))
}

func TestImportNeedsExactlyTheConfirmedCount(t *testing.T) {
	options := &pb.ImportOptions{ConfirmedVersionCount: new(int64(2))}
	err := newEmptyFixture(t).importSegments(options, newLastSegment(0, &pb.ObjectVersion{Key: "a"}))
	require.ErrorContains(t, err, "the input has 1 versions, but --confirm-count is 2")
}

func TestSharedLocationIsFoundInEachPassAndLeavesNoClaims(t *testing.T) {
	const versionCount, batchCount = 2*maxPassClaimCount + 2, 3
	versions := make([]*pb.ObjectVersion, versionCount)
	for i := range versions {
		versions[i] = &pb.ObjectVersion{Key: fmt.Sprintf("%06d", i), Location: fmt.Append(nil, i)}
	}
	f, segments := newEmptyFixture(t), splitIntoSegments(versions, versionCount/batchCount)
	require.NoError(t, f.importSegments(nil, segments[:batchCount-1]...))
	last := segments[batchCount-1]
	for _, shared := range segments[:batchCount] {
		// These are the first and last partitions of the three passes.
		for _, partition := range []byte{0, 84, 85, 169, 170, 255} {
			i := slices.IndexFunc(shared.Versions, func(version *pb.ObjectVersion) bool {
				return computeLocationFingerprint(version.Location).getPartition() == partition
			})
			repeated := &pb.ObjectVersion{Key: "last", Location: shared.Versions[i].Location}
			err := f.importSegment(newLastSegment(int(last.Offset), append(slices.Clip(last.Versions), repeated)...))
			require.ErrorContains(t, err, fmt.Sprintf("another key in line %d.", int(shared.Offset)+i+1))
		}
	}
	require.NoError(t, f.importSegment(last))
	require.NoError(t, kv.Scan(f.store, kv.PrefixRange([]byte{importKeyspace}), func(key, _ []byte) error {
		require.Equal(t, importRecordLayout.encodeKey(f.getBucketScope().Key), key)
		return nil
	}))
}

func TestImportThatAllowsSharedLocationsStoresNoClaims(t *testing.T) {
	f, options := newEmptyFixture(t), &pb.ImportOptions{AllowSharedLocations: true}
	require.NoError(t, f.importSegments(options, newSegment(0, &pb.ObjectVersion{Key: "a", Location: []byte("A")})))
	claims := importClaimsLayout.encodeRange(f.getBucketScope().Key)
	require.NoError(t, kv.Scan(f.store, claims, func(key, _ []byte) error {
		return fmt.Errorf("claims are stored at %x", key)
	}))
}

func TestImportContinuesAfterBatchesWithoutATally(t *testing.T) {
	f := newEmptyFixture(t)
	segments := splitIntoSegments([]*pb.ObjectVersion{
		{Key: "a", VersionId: "v2"},
		{Key: "a", VersionId: "v1", NewerVersionCount: 1},
		{Key: "a", VersionId: "v0", NewerVersionCount: 2},
	}, 2)
	require.NoError(t, f.importSegment(segments[0]))
	f.store.Delete(importTallyLayout.encodeKey(f.getBucketScope().Key))
	require.NoError(t, f.importSegments(&pb.ImportOptions{ConfirmedVersionCount: new(int64(3))}, segments[1]))
}
