//go:build long

package replica_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// exceedRetention writes more log than replicas retain for a lagging member.
func exceedRetention(t *testing.T, g *group, leader *node) {
	for range 70 {
		require.NoError(t, putValue(newContext(t), leader, "large", strings.Repeat("x", 1<<20)))
	}
	require.NoError(t, putValue(newContext(t), leader, "large", "last"))
	time.Sleep(time.Second)
	for _, n := range g.Nodes() {
		if n.Replica() != nil {
			require.NoError(t, n.Store().Flush())
		}
	}
	time.Sleep(truncationDelay)
}

// The recipient is a deposed leader, so the snapshot replaces data and a conflicting log.
func TestPowerLossAtEachOperationOfSnapshotInstallation(t *testing.T) {
	for number, interrupted := int32(1), true; interrupted && !t.Failed(); number++ {
		t.Run(fmt.Sprint("operation ", number), func(t *testing.T) {
			runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, lagging *node) {
				putValues(t, lagging, "key", 3)
				g.Isolate(lagging)
				require.Error(t, putValue(newContext(t), lagging, "uncommitted", "value"))
				exceedRetention(t, g, g.WaitForLeader(lagging))

				// The disk stands still from the chosen operation until after the crash.
				var operationCount atomic.Int32
				resumeTime := time.Now().Add(3 * time.Second)
				lagging.Disk().SetHook(func() error {
					currentNumber := operationCount.Add(1)
					if currentNumber >= number {
						time.Sleep(time.Until(resumeTime))
					}
					return nil
				})
				g.SetFilter(nil)
				time.Sleep(2 * time.Second)
				interrupted = operationCount.Load() >= number
				if !interrupted {
					require.Equal(t, 1, lagging.InstalledSnapshotCount())
				}
				lagging.Crash()
				lagging.Restart()
				g.RequireEqualDigests()
				require.Empty(t, readLocalValue(t, lagging, "uncommitted"))
			})
		})
	}
}

func TestLogIsRetainedBeyondLimitDuringSnapshot(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		g.SetFilter(func(_, _ *node, message *peerpb.RaftMessage) deliveryRule {
			if message == nil {
				return deliveryRule{Delay: 2 * truncationDelay}
			}
			return deliveryRule{}
		})
		startReplacement(t, leader, 3, g.AddNode())
		time.Sleep(time.Second)
		exceedRetention(t, g, leader)
		waitForMembers(g, 1, 2, 4)
		require.EqualValues(t, 1, leader.Replica().Status().Counters.SnapshotsSent)
	})
}

func TestLargeStoreRetainsMoreLog(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		incompressible := make([]byte, 1<<20)
		rand.Read(incompressible)
		for i := range 340 {
			require.NoError(t, putValue(newContext(t), leader, fmt.Sprintf("key-%03d", i), string(incompressible)))
		}
		g.Isolate(g.ListOthers(leader)[0])
		exceedRetention(t, g, leader)
		g.SetFilter(nil)
		g.RequireEqualDigests()
		require.Zero(t, leader.Replica().Status().Counters.SnapshotsSent)
	})
}
