package mapstore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

func TestNodeRefusesCallsForAnotherRegion(t *testing.T) {
	receiveCallFor := func(regionID string) context.Context {
		headers, _ := metadata.FromOutgoingContext(WithRegion(t.Context(), regionID))
		return metadata.NewIncomingContext(t.Context(), headers)
	}
	store := Open(Config{})
	require.NoError(t, store.CheckCallRegion(receiveCallFor("west")), "the node has no region yet")
	require.NoError(t, store.Set(newMap(t, "east", 1, 1)))
	require.NoError(t, store.CheckCallRegion(t.Context()))
	require.NoError(t, store.CheckCallRegion(receiveCallFor("east")))
	require.Equal(t, codes.Unavailable, status.Code(store.CheckCallRegion(receiveCallFor("west"))))
}
