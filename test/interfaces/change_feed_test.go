package interfaces

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestEachProtocolReadsTheChangesOfASplitBucketAndOfTheRegion(t *testing.T) {
	t.Parallel()
	r := startRegion(t)
	r.RequireCLI("change-feed", "--new-buckets", "enable")
	r.RequireCLI("bucket", "create", account+"/photos")
	r.RequireCLI("object", "put", account+"/photos/a")
	r.RequireCLI("bucket", "split", account+"/photos", "--at", "m")
	r.RequireCLI("object", "put", account+"/photos/z")
	for name, call := range map[string]caller{
		"Go client": newClientCaller(r.client), "JSON": newJSONCaller(t, r.Router.HTTPURL),
		"gRPC of a router": newGRPCCaller(t, r.Router.Address), "gRPC of a node": newGRPCCaller(t, r.Nodes[0].Address),
	} {
		for _, request := range []*cellindexv1.ReadChangesRequest{
			{Account: account, Bucket: "photos", MaxChanges: 2}, {Span: routing.FullSpan.Proto(), WaitMs: 10},
		} {
			var keys []string
			for hasChanges := true; hasChanges; {
				response, err := call(t.Context(), request)()
				require.NoError(t, err, name)
				page := response.GetReadChanges()
				for _, change := range page.Changes {
					keys = append(keys, change.Key)
				}
				request.Cursor, hasChanges = page.NextCursor, len(page.Changes) > 0
			}
			require.ElementsMatch(t, []string{"", "a", "z"}, keys, name)
		}
	}
}

// A simulated clock would not advance between the start of the import's log entry and its evaluation.
func TestReaderOfASpanGetsAGapAfterAnImport(t *testing.T) {
	t.Parallel()
	r, path := startRegion(t), filepath.Join(t.TempDir(), "input.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(`{"key":"k"}`+"\n"), 0o600))
	request := &cellindexv1.ReadChangesRequest{Span: routing.FullSpan.Proto(), ReportGaps: true}
	readKinds := func() (kinds []cellindexv1.Change_Kind) {
		for hasMore := true; hasMore; {
			page, err := r.client.ReadChanges(t.Context(), request)
			require.NoError(t, err)
			for _, change := range page.Changes {
				kinds = append(kinds, change.Kind)
			}
			request.Cursor, hasMore = page.NextCursor, page.HasMore
		}
		return kinds
	}
	for _, bucket := range []string{account + "/first", account + "/second", account + "/third"} {
		r.RequireCLI("bucket", "create", bucket)
		r.RequireCLI("bucket", "change-feed", bucket, "enable")
		require.NotContains(t, readKinds(), cellindexv1.Change_GAP)
		r.RequireCLI("bucket", "import", bucket, path, "--confirm-count=1")
		require.Contains(t, readKinds(), cellindexv1.Change_GAP, bucket)
	}
}
