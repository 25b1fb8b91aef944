package backup

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestWitnessStoresOnlyALaterEnd(t *testing.T) {
	known := &peerpb.BackupEnd{EnableTime: 5, Incarnation: 2, Index: 10}
	for name, test := range map[string]struct {
		offered *peerpb.BackupEnd
		isLater bool
	}{
		"rolled-back store":     {&peerpb.BackupEnd{EnableTime: 5, Incarnation: 2, Index: 9}, false},
		"discarded incarnation": {&peerpb.BackupEnd{EnableTime: 5, Incarnation: 1, Index: 99}, false},
		"replaced backup":       {&peerpb.BackupEnd{EnableTime: 4, Incarnation: 2, Index: 9}, false},
		"later entry":           {&peerpb.BackupEnd{EnableTime: 5, Incarnation: 2, Index: 11}, true},
		"later incarnation":     {&peerpb.BackupEnd{EnableTime: 5, Incarnation: 3, Index: 1}, true},
		"later backup":          {&peerpb.BackupEnd{EnableTime: 6, Incarnation: 2, Index: 9}, true},
	} {
		file := atomicfile.ChecksummedFile{FS: vfs.NewMem(), Path: "/backup-ends"}
		store, err := openEndStore(file)
		require.NoError(t, err)
		require.NoError(t, store.addEnds(t.Context(), map[uint32]*peerpb.BackupEnd{1: known}))
		require.NoError(t, store.addEnds(t.Context(), map[uint32]*peerpb.BackupEnd{1: test.offered}))
		reopened, err := openEndStore(file)
		require.NoError(t, err)
		require.Equal(t, test.isLater, reopened.table.Load().Ends[1].EqualVT(test.offered), name)
		require.Equal(t, !test.isLater, reopened.table.Load().Ends[1].EqualVT(known), name)
	}
}

func TestOnlyAReportedMarkReleasesGarbage(t *testing.T) {
	state := progressState{releasedCellTime: new(time.Hour)}
	require.Nil(t, state.getReleasedTime())
	state.reportedCellTime = new(time.Minute)
	require.Equal(t, new(time.Minute), state.getReleasedTime())
	state.releasedCellTime = new(time.Second) // The window has grown.
	require.Equal(t, new(time.Second), state.getReleasedTime())
	state.releasedCellTime = nil // The garbage is paused.
	require.Nil(t, state.getReleasedTime())
}
