package fence

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestClaimsConvergeInAnyOrderAndSurviveARestart(t *testing.T) {
	spans := routing.SplitEvenly(3)
	newFence := func(incarnation uint64, claims *peerpb.SpanClaims) *peerpb.Fence {
		return &peerpb.Fence{CellId: 1, Incarnation: incarnation, Claims: claims}
	}
	first, second := newFence(2, encodeClaims(spans[:1])), newFence(2, encodeClaims(spans[1:2]))
	unknown := newFence(2, nil)
	confirmed, released := newFence(2, encodeConfirmedClaims(spans[1:])), newFence(2, encodeConfirmedClaims(spans[2:]))
	digests := map[uint64]bool{}
	for name, test := range map[string]struct {
		fences   []*peerpb.Fence
		expected []routing.Span
	}{
		"concurrent recoveries": {[]*peerpb.Fence{first, second}, spans[:2]},
		"unknown claims":        {[]*peerpb.Fence{first, unknown}, spans},
		"confirmed claims":      {[]*peerpb.Fence{first, unknown, confirmed}, spans[1:]},
		"deposed leader":        {[]*peerpb.Fence{released, confirmed}, spans[2:]},
		"later incarnation":     {[]*peerpb.Fence{released, newFence(3, first.Claims)}, spans[:1]},
	} {
		reversed, config := Open(Config{}), Config{
			File: atomicfile.ChecksummedFile{FS: vfs.NewMem(), Path: "fences"}, Logger: slog.New(slog.DiscardHandler),
		}
		require.True(t, Open(config).Merge(t.Context(), test.fences...).IsDurable)
		slices.Reverse(test.fences)
		reversed.Merge(t.Context(), test.fences...)
		reopened := Open(config)
		require.Equal(t, reopened.GetDigest(), reversed.GetDigest(), name)
		for _, span := range spans {
			require.Equal(t, slices.Contains(test.expected, span), len(reopened.ListClaimants(span)) == 1, name)
		}
		require.False(t, digests[reopened.GetDigest()], name)
		digests[reopened.GetDigest()] = true
	}
}
