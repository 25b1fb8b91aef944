package replicahost

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

func TestReplaySlotsRunTheLowestWaitingCellFirstAndPassAStalledOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, startTime := &replaySlots{freeCount: 1}, time.Now()
		var replays sync.WaitGroup
		var startOffsets [5]time.Duration
		canceled, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		replays.Go(func() {
			assert.NoError(t, slots.runInSlot(t.Context(), 9, func() error {
				time.Sleep(time.Hour)
				return nil
			}))
		})
		for _, cell := range []routing.CellID{4, 2, 3} {
			synctest.Wait()
			replays.Go(func() {
				assert.NoError(t, slots.runInSlot(t.Context(), cell, func() error {
					startOffsets[cell] = time.Since(startTime) - replaySlotTimeout
					time.Sleep(time.Second)
					return nil
				}))
			})
		}
		require.ErrorIs(t, slots.runInSlot(canceled, 1, nil), context.DeadlineExceeded)
		replays.Wait()
		require.Equal(t, []time.Duration{0, time.Second, 2 * time.Second}, startOffsets[2:])
		require.Equal(t, 1, slots.freeCount)
	})
}

func TestReplicaYieldsToOtherReplaysOnlyOnASaturatedDisk(t *testing.T) {
	const never = time.Hour
	for name, test := range map[string]struct {
		storeOpenDuration, expectedWait time.Duration
		otherReplayTimes                []time.Duration
	}{
		"fast disk":      {time.Millisecond, 0, []time.Duration{8 * time.Second}},
		"saturated disk": {saturatedOpenDuration, 16 * time.Second, []time.Duration{8 * time.Second, 16 * time.Second}},
		"stalled replay": {saturatedOpenDuration, 18 * time.Second, []time.Duration{8 * time.Second, never}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startup, startTime := &startupReplays{}, time.Now()
				for _, replayTime := range test.otherReplayTimes {
					other := &hostedReplica{replayed: make(chan struct{})}
					startup.stored = append(startup.stored, other)
					defer time.AfterFunc(replayTime, func() { close(other.replayed) }).Stop()
				}
				r := &hostedReplica{startup: startup, runContext: t.Context()}
				r.yieldToReplays(test.storeOpenDuration)
				require.InDelta(t, test.expectedWait, time.Since(startTime), float64(peerPollInterval))
			})
		})
	}
}
