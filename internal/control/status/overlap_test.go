package status

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusReportsTheOverlapOfDataCells(t *testing.T) {
	for nodeCount, expected := range map[int]uint32{9: 0, 5: 1, 4: 2, 3: 3} {
		routingMap := newTestMap(t, nodeCount, 2)
		require.Equal(t,
			expected,
			Evaluate(routingMap, newTestReports(routingMap)).MaxCellOverlap,
			"%d nodes",
			nodeCount,
		)
	}
}
