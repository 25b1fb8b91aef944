package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func TestLogKeepsTheEntriesThatTheStoreHasNotFlushed(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, _ *group, leader *node) {
		putValues(t, leader, "flushed", 5)
		require.NoError(t, leader.Store().Flush())
		putValues(t, leader, "unflushed", 5)
		time.Sleep(truncationDelay)

		status, flushedIndex := leader.Replica().Status(), leader.Store().FlushedIndex()
		require.Less(t, flushedIndex, status.AppliedIndex)
		require.Equal(t, flushedIndex+1, status.FirstIndex)
	})
}
