package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

// docs/reference/guarantees.md assumes that a confirmed loss is final. Serving the copy
// would undo the writes since then.
func TestCopyThatAppearsAfterItsSpanIsServedEmptyIsNotServed(t *testing.T) {
	m, oldest := loseTwoMoves()
	m.resumeCell(m.getCell(2))
	m.resolveDisputes(m.getCell(3))
	require.Equal(t, []routing.CellID{3}, m.listOwners(m.routes[0]))

	m.recoverFrom(oldest)
	require.NoError(t, m.run(0), m.formatTrace())
	require.Len(t, m.listOwners(m.routes[0]), 1)
	require.False(t, m.getCell(m.routes[0].Cell).copies[0].contains(oldest.copies[0].latest))
}
