package router

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestJSONNamesEnumsWithTheZeroValue(t *testing.T) {
	unknown := cellindexv1.NewError(cellindexv1.Error_OUTCOME_UNKNOWN, "timeout")
	responses := map[string]*cellindexv1.Response{
		"ResolveLocation": (&cellindexv1.ResolveLocationResponse{}).Envelope(),
		"GetBucket":       (&cellindexv1.GetBucketResponse{Bucket: &cellindexv1.Bucket{}}).Envelope(),
		"ListBuckets":     (&cellindexv1.ListBucketsResponse{Buckets: []*cellindexv1.Bucket{{}}}).Envelope(),
		"DeleteObjects": (&cellindexv1.DeleteObjectsResponse{
			Results: []*cellindexv1.DeleteResult{{Error: unknown}},
		}).Envelope(),
	}
	address, _ := startRouter(t, func(_ context.Context, request *cellindexv1.Request) (*cellindexv1.Response, error) {
		if response := responses[request.Method()]; response != nil {
			return response, nil
		}
		return nil, unknown
	}, nil)
	c := newCaller(t, address, nil)

	const unknownJSON = `{"reason": "OUTCOME_UNKNOWN", "outcome": "UNKNOWN", "message": "timeout"}`
	for method, expected := range map[string]string{
		"ResolveLocation": `{"state": "PENDING"}`,
		"GetBucket":       `{"bucket": {"versioning": "UNVERSIONED"}}`,
		"ListBuckets":     `{"buckets": [{"versioning": "UNVERSIONED"}]}`,
		"DeleteObjects":   `{"results": [{"error": ` + unknownJSON + `}]}`,
	} {
		t.Run(method, func(t *testing.T) {
			_, actual := c.postJSON(method, "{}", nil)
			require.JSONEq(t, expected, actual)
		})
	}

	_, body := c.postJSON("PutObject", "{}", nil)
	var failure struct {
		Details []struct{ Debug json.RawMessage }
	}
	require.NoError(t, json.Unmarshal([]byte(body), &failure))
	require.JSONEq(t, unknownJSON, string(failure.Details[0].Debug))
}
