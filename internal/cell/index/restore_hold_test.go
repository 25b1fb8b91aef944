package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoreThatCannotFinishWithholdsNoGarbage(t *testing.T) {
	f := newFixture(t)
	f.putObject("k", "A")
	restore := f.newRestore(f.copyState())
	restore.TargetTime = time.Unix(1e9, 0)
	f.putObject("k", "B")
	require.NoError(t, f.applyRestoreStep(restore, RestoreStep{}))
	f.scope.BackupStartTime = restore.TargetTime
	require.Empty(t, f.listGarbageLocations())
	f.scope.BackupStartTime = restore.TargetTime.Add(time.Second)
	require.Equal(t, []string{"A"}, f.listGarbageLocations())
}
