//go:build long

package replica_test

import (
	"fmt"
	"testing"
)

func TestCounterIsLinearizableUnderManyRandomFaults(t *testing.T) {
	for seed := range uint64(1000) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}
