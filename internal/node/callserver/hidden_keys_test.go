package callserver

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func TestReplyHasOnlyTheBoundariesOfTheCallersAccounts(t *testing.T) {
	hasher, err := routing.NewHasher(make([]byte, routing.HashSeedSize), 1)
	require.NoError(t, err)
	boundary := routing.Position{Key: hasher.Key("other", "photos"), ObjectKey: "secret"}
	for _, span := range []routing.Span{
		routing.NewSpan(routing.Position{}, boundary), routing.NewSpan(boundary, routing.EndPosition),
		routing.NewSpan(boundary.Key.Start(), boundary),
	} {
		records := ownership.EncodeRecords([]ownership.Record{{Span: span}})
		handoff, err := (&peerpb.Handoff{Records: records}).MarshalVT()
		require.NoError(t, err)
		original := &callpb.Reply{Span: span.Proto(), Error: &cellindexv1.Error{Redirect: &cellindexv1.Redirect{
			Span: span.Proto(), Cell: 2, Proof: append(make([]byte, sha256.Size), handoff...),
		}}}
		own, foreign := original.CloneVT(), original.CloneVT()
		hideOtherAccounts(own, routing.NewVisibility(hasher, []string{"other"}))
		require.True(t, original.EqualVT(own))
		hideOtherAccounts(foreign, routing.NewVisibility(hasher, []string{"acme"}))
		require.NotContains(t, foreign.String(), "secret")
		require.EqualValues(t, 2, foreign.Error.Redirect.Cell)
		require.Equal(t, span.First != span.Last, foreign.Span != nil)
	}
}
