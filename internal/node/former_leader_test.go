package node

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A paused leader appends an entry with the current time before it learns that it has been replaced.
func TestUncommittedEntryDoesNotShowThatASurvivorIsRecent(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		var pauseDuration atomic.Int64
		for _, machine := range r.listMachines() {
			machine.powerOff()
			machine.config.WallClock = func() time.Time { return time.Now().Add(time.Duration(pauseDuration.Load())) }
			machine.start()
		}
		r.waitUntilHealthy()
		require.NoError(t, r.putObject(testCell, "key"))
		leader := r.findMachine(r.getStatus().Cells[0].Leader)
		followers := slices.DeleteFunc([]*testMachine{r.a, r.b, r.c}, func(m *testMachine) bool { return m == leader })
		var reconnections []func()
		for _, follower := range followers {
			reconnections = append(reconnections, follower.isolate())
		}
		pauseDuration.Store(int64(2 * time.Hour))
		require.Error(t, r.putObject(testCell, "uncommitted"))
		for _, follower := range followers {
			follower.powerOff()
			follower.wipeDisk()
		}
		for _, reconnect := range reconnections {
			reconnect()
		}
		followers[0].start()
		followers[1].start()
		time.Sleep(5 * time.Second)

		_, err := r.recoverCell(followers[0].name, followers[1].name)
		require.ErrorContains(t, err, "--accept-freed-locations")
	})
}
