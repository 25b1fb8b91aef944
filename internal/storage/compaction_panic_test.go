package storage

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// panickingStore always has a compaction to run, and panics at the latest when that is scheduled.
type panickingStore struct {
	pebble.DBForCompaction
	panicsBeforeGrant bool
}

func (panickingStore) Metrics() *pebble.Metrics { return &pebble.Metrics{} }

func (s panickingStore) GetWaitingCompaction() (bool, pebble.WaitingCompaction) {
	if s.panicsBeforeGrant {
		panic("injected panic")
	}
	return true, pebble.WaitingCompaction{}
}

func (panickingStore) Schedule(pebble.CompactionGrantHandle) bool { panic("injected panic") }

func TestPanicInCompactionPickerFailsItsStoreAndFreesTheSlot(t *testing.T) {
	for _, panicsBeforeGrant := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			pool, storeHealth := &compactionPool{freeSlotCount: 1}, newHealth()
			scheduler := newStoreScheduler(pool, storeHealth)
			scheduler.start(panickingStore{panicsBeforeGrant: panicsBeforeGrant})
			defer scheduler.Unregister()
			synctest.Wait()

			require.ErrorContains(t, storeHealth.getFailure(), "injected panic")
			require.Equal(t, 1, pool.freeSlotCount)
		})
	}
}
