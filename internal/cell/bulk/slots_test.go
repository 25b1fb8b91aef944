package bulk

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOneAccountCannotHoldEveryExportSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewService(nil, nil).exportSlots
		var releases []func()
		acquireAll := func(account string) (count int) {
			ctx, cancel := context.WithTimeout(t.Context(), slotTimeout)
			defer cancel()
			for ; ; count++ {
				release, err := pool.acquireSlot(ctx, account)
				if err != nil {
					return count
				}
				releases = append(releases, release)
			}
		}
		require.Equal(t, maxConcurrentExportCount-1, acquireAll("acme"))
		require.Equal(t, 1, acquireAll("globex"))
		for _, release := range releases {
			release()
		}
		require.Empty(t, pool.accounts)
	})
}
