package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func TestLogKeepsTheEntriesThatTheStoreHasNotFlushed(t *testing.T) {
	runGroup(t, replicatest.Options{VoterCount: 1}, func(t *testing.T, g *group, leader *node) {
		// In some round, a log segment ends between the unflushed entries.
		for round := range 12 {
			require.NoError(t, leader.Store().Flush())
			key := fmt.Sprint("large", round)
			require.NoError(t, putValue(newContext(t), leader, key, strings.Repeat("x", 12<<10)))
			putValues(t, leader, "small", 2)
			time.Sleep(truncationDelay)

			leader.Crash()
			leader.Restart()
			require.NotEmpty(t, readLocalValue(t, g.WaitForLeader(), key))
		}
	})
}
