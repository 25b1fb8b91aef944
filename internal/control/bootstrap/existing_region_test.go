package bootstrap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallAddsNoNodeToAnExistingRegion(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *testRegion) {
		_, err := r.initializeRegion(4)
		require.NoError(t, err)
		for name, address := range map[string]string{"drill": "node-2", "node-2": "drill"} {
			r.startEmptyNode(2, nil)
			r.nodes[2].report.Name, r.nodes[2].report.Address = name, address
			_, err = r.initializeRegion(4)
			require.ErrorContains(t, err, "is not one of its nodes")
			require.Nil(t, r.nodes[2].maps.Current())
		}
	})
}
