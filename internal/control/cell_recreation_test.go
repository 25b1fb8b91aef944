package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
)

func TestRecreatedCellGetsTheNextIdentifierClass(t *testing.T) {
	previous := uint64(1)
	for _, sequence := range []uint64{2, 4, 4, 6} {
		next := deriveIncarnation(routing.Version{ControlEpoch: 1, Sequence: sequence}, previous)
		require.Greater(t, next, previous)
		require.Equal(t, index.NewIdentifierClass(previous+1), index.NewIdentifierClass(next))
		previous = next
	}
}
