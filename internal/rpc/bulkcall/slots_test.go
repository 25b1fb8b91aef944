package bulkcall

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestFewAccountsCannotHoldEveryExportSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewSlotPool(MaxNodeExportCount, MaxExtraNodeExportCount)
		var releases []func()
		acquireAll := func(account string) (count int) {
			ctx, cancel := context.WithTimeout(t.Context(), slotTimeout)
			defer cancel()
			for ; ; count++ {
				release, err := pool.AcquireSlot(ctx, account)
				if err != nil {
					return count
				}
				releases = append(releases, release)
			}
		}
		require.Equal(t, 3, acquireAll("acme"))
		for _, account := range []string{"b", "c", "d", "e", "f"} {
			require.Equal(t, 1, acquireAll(account))
		}
		require.Zero(t, acquireAll("g"))
		for _, release := range releases {
			release()
		}
		require.Empty(t, pool.hasFirstTask)
	})
}
