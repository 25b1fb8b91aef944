package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

func TestRevokedCopyKeepsItsTimeIfTheSourceWasRecreated(t *testing.T) {
	move := Move{ID: "move", Span: routing.FullSpan, Source: 1, Destination: 2, Epoch: 3}
	destination := NewState(2)
	destination.Incoming = []Move{move}
	recreated := Record{Span: move.Span, Cell: 1, Epoch: 2}
	copied := recreated
	copied.TimeOffset, copied.SkippedTime = -time.Hour, time.Minute
	receipt := Receipt{Progress: Progress{Cursor: EndCursor}, Times: &CopyTimes{[]Record{copied}}}

	next, err := destination.Revoke(move, receipt, Dispute{Record: recreated, Peer: 2})
	require.NoError(t, err)
	require.Len(t, next.Disputes, 1)
	require.Equal(t, copied, next.Disputes[0].Record)
}
