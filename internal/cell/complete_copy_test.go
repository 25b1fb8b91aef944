package cell_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

func TestCopyOfAMoveIsCompleteOnlyAfterItsActivation(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		checkCopy := func(f *fixture) error {
			view := f.WaitForLeader().Store().NewView()
			defer view.Close()
			return cell.CheckCompleteCopy(view, routing.SingleKeySpan(bucketKey))
		}
		m.copyAll()
		require.NoError(t, checkCopy(m.source))
		require.ErrorContains(t, checkCopy(m.destination), "unfinished copy")
		m.fenceSource()
		m.activateDestination(m.handOff())
		require.NoError(t, checkCopy(m.destination))
	})
}
