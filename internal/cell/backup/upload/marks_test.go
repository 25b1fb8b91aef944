package upload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/cell/backup"
)

func TestOnlyANewIncarnationInheritsARecordedRelease(t *testing.T) {
	first := backup.Mark{Position: backup.Position{Incarnation: 1, Index: 9}, ReleasedTime: 200}
	second := backup.Mark{Position: backup.Position{Incarnation: 2, Index: 9}, ReleasedTime: 100}
	newest := backup.Chain{Snapshot: backup.SnapshotName{Position: backup.Position{Incarnation: 1, Index: 1}}}
	require.EqualValues(t, 200, findInheritedRelease([]backup.Mark{first}, newest, 2))
	newest.LastListed.Position = backup.Position{Incarnation: 2, Index: 9}
	require.Zero(t, findInheritedRelease([]backup.Mark{first}, newest, 2), "its own marks are missing")
	require.Zero(t, findInheritedRelease([]backup.Mark{first}, newest, 3), "those of its predecessor are missing")
	require.EqualValues(t, 200, findInheritedRelease([]backup.Mark{first, second}, newest, 3))
}
