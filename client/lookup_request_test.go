package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestRouteLookupDeliversNoGarbage(t *testing.T) {
	request := &cellindexv1.FetchGarbageRequest{Span: routing.FullSpan.Proto()}
	require.Nil(t, buildLookupRequest(&call{request: request.Envelope()}).GetFetchGarbage())
}
