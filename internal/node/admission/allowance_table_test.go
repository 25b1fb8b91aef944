package admission

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAllowanceTable_IsBoundedAndKeepsABusyAccount(t *testing.T) {
	var table allowanceTable
	now, busyKey := time.Now(), allowanceKey{account: "busy"}
	busy := table.findAllowance(busyKey, now)
	for i := range 5 * maxGenerationLength {
		table.findAllowance(allowanceKey{account: strconv.Itoa(i)}, now)
		if i%1000 == 0 {
			require.Same(t, busy, table.findAllowance(busyKey, now))
		}
	}
	require.LessOrEqual(t, len(table.current)+len(table.previous), 2*maxGenerationLength)
}
