package witness

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestMarkWithoutATermKeepsTheTermOfItsIncarnation(t *testing.T) {
	store := OpenMarkStore(vfs.NewMem(), "/", slog.Default())
	defer store.Close()
	newMarks := func(incarnation, index, term uint64) []WitnessedMark {
		return []WitnessedMark{{LogMark{Cell: 1, Incarnation: incarnation, ReplicaID: 2, Index: index}, term}}
	}
	store.AddMarks(newMarks(1, 13, 3))
	store.AddMarks(newMarks(1, 14, 0))
	require.Equal(t, newMarks(1, 14, 3), store.ListMarks(1))
	store.AddMarks(newMarks(2, 5, 2))
	require.Equal(t, newMarks(2, 5, 2), store.ListMarks(1))
}
