package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

func (f *fixture) copyState() *fixture {
	f.evaluator.Flush(f.store)
	copied := newEmptyFixture(f.t)
	require.NoError(f.t, kv.Scan(f.store, kv.AllKeys(), func(key, value []byte) error {
		copied.store.Set(key, value)
		return nil
	}))
	return copied
}

// readVersions returns the listing of all versions, and each version with its parts.
func (f *fixture) readVersions() (responses []*pb.Response, locations []string) {
	responses = append(responses, f.executeRequest(&pb.ListObjectVersionsRequest{}))
	for _, listed := range responses[0].GetListObjectVersions().Versions {
		if listed.DeleteMarker {
			continue
		}
		request := &pb.GetObjectRequest{Key: listed.Key, VersionId: listed.VersionId, Range: &pb.ByteRange{}}
		response := f.executeRequest(request)
		responses = append(responses, response)
		locations = append(locations, string(response.GetGetObject().Object.Location))
		for _, part := range response.GetGetObject().Parts {
			locations = append(locations, string(part.Location))
		}
	}
	return responses, locations
}

// restoreFrom applies the changes that isApplied selects, as a restore does whose other steps fail.
func (f *fixture) restoreFrom(earlier *fixture, isApplied func() bool) {
	scope := f.buildScope(addressRequest(&pb.GetBucketRequest{}))
	scope.Lookahead = nil
	restore, found, err := NewBucketRestore(earlier.store, scope.Key)
	require.NoError(f.t, err)
	require.True(f.t, found)
	require.NoError(f.t, restore.ScanChanges(f.copyState().store, func(change VersionChange) error {
		if !isApplied() {
			return nil
		}
		return f.evaluator.ApplyRestore(f.store, scope, restore, []VersionChange{change})
	}))
	f.evaluator.Flush(f.store)
	require.NoError(f.t, VerifyBuckets(f.store, routing.FullSpan, func(int64) {}))
}

func TestRestoreReproducesAnyEarlierStateAndFreesTheRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &comparison{fixture: newFixture(t), model: newModel(), keys: []string{"a", "a\x00", "b"}}
		var states []*fixture
		for range rapid.IntRange(1, 12).Draw(t, "batch count") {
			c.compareMutations(t)
			states = append(states, c.copyState())
		}
		var referenced []string
		for _, stateIndex := range rapid.SliceOfN(rapid.IntRange(0, len(states)-1), 1, 4).Draw(t, "restored states") {
			c.restoreFrom(states[stateIndex], func() bool { return rapid.Bool().Draw(t, "is applied") })
			c.restoreFrom(states[stateIndex], func() bool { return true })
			expected, _ := states[stateIndex].readVersions()
			var actual []*pb.Response
			actual, referenced = c.readVersions()
			for i := range expected {
				requireEqualMessages(t, expected[i], actual[i])
			}
		}

		for _, upload := range c.executeRequest(&pb.ListMultipartUploadsRequest{}).GetListMultipartUploads().Uploads {
			c.executeRequest(&pb.AbortMultipartUploadRequest{Key: upload.Key, UploadId: upload.UploadId})
		}
		var unreferenced, delivered []string
		for number := 1; number <= c.locationCount; number++ {
			if location := fmt.Sprint("location-", number); !slices.Contains(referenced, location) {
				unreferenced = append(unreferenced, location)
			}
		}
		for _, record := range c.executeRequest(&pb.FetchGarbageRequest{}).GetFetchGarbage().Records {
			delivered = append(delivered, string(record.Location))
		}
		require.ElementsMatch(t, unreferenced, delivered)
	})
}
