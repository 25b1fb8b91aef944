package security

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestHideObjectKeysKeepsNamesAndItsArgument(t *testing.T) {
	response := &cellindexv1.ListOperationsResponse{
		Operations: []*cellindexv1.Operation{{
			Account: `a"b`, Boundary: "secret", Parts: []*cellindexv1.SplitPart{{StartKey: "secret", EndKey: "secret"}},
			Obstacles: []string{`cell-001 does not own 00ff/"a\" secret"..00ff/"secret`},
			Failure:   `the partition from key "secret" of bucket "photos" is gone`,
		}},
		Moves: []*cellindexv1.Move{{Span: &cellindexv1.Span{StartKey: "secret"}}},
	}
	original, hidden := response.CloneVT(), HideObjectKeys(response)
	require.True(t, original.EqualVT(response))
	require.NotContains(t, hidden.String(), "secret")
	require.Equal(t, `a"b`, hidden.Operations[0].Account)
	require.Equal(t, `the partition from key "hidden" of bucket "photos" is gone`, hidden.Operations[0].Failure)
	require.Empty(t, hidden.Moves[0].Span.EndKey)
	require.Nil(t, HideObjectKeys((*cellindexv1.ListOperationsResponse)(nil)))
}
