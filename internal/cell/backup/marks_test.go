package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
)

func TestMarkShowsMissingLastSegments(t *testing.T) {
	for _, volume := range []VolumeName{newVolume(1, 0, 0), newVolume(1, 1, 1)} {
		b := newTestBackup(t)
		b.addSnapshot(volume, 1)
		b.addSegments(volume, Link{}, "ab", "cd")
		b.addMark(Mark{Position: Position{1, 4}})
		found, err := b.findLastChain(t.Context())
		require.NoError(t, err)
		require.Nil(t, found.findLoss())

		b.addMark(Mark{Position: Position{1, 5}})
		found, err = b.findLastChain(t.Context())
		require.NoError(t, err)
		_, err = CheckLosses(nil, found.findLoss())
		require.ErrorContains(t, err, "--accept-loss cell-001:4")
	}
}

func TestEveryCellThatEndsEarlyIsANamedLoss(t *testing.T) {
	var ends []End
	var losses []*Loss
	for id, second := range []int64{0, 0, 0, 95, 100} {
		point := &peerpb.RestorePoint{CellId: uint32(id + 1), LastIndex: 7}
		ends = append(ends, End{Point: point, Time: time.Unix(second, 0)})
	}
	addEarlyEndLosses(ends, newWindow(time.Hour), 0)
	for _, end := range ends {
		losses = append(losses, end.Loss)
	}
	_, err := CheckLosses(nil, losses...)
	require.Regexp(t, "--accept-loss cell-001:7,cell-002:7,cell-003:7$", err)
}

func TestLongerWindowDoesNotLowerTheReleasedTime(t *testing.T) {
	var written Mark
	written.ReleaseGarbage(cell.EntryTime{Cell: time.Hour, Wall: time.Unix(100, 0)}, newWindow(time.Second))
	expected := Mark{releasedCellTime: time.Hour - time.Second, ReleasedTime: NewWallTime(time.Unix(99, 0))}
	require.Equal(t, expected, written)
	written.ReleaseGarbage(cell.EntryTime{Cell: 2 * time.Hour, Wall: time.Unix(9000, 0)}, newWindow(24*time.Hour))
	require.Equal(t, expected, written)
}

func TestPausedCellRecordsOnlyWhatItMayHaveReleasedEarlier(t *testing.T) {
	paused := newWindow(time.Minute)
	paused.GarbagePaused, paused.Revision = true, uint64(time.Unix(5000, 0).UnixMicro())
	newEnd := func(cellSecond, wallSecond int64) cell.EntryTime {
		return cell.EntryTime{Cell: time.Duration(cellSecond) * time.Second, Wall: time.Unix(wallSecond, 0)}
	}
	requireReleased := func(actual Mark, expected cell.EntryTime) {
		t.Helper()
		require.Equal(t, Mark{releasedCellTime: expected.Cell, ReleasedTime: NewWallTime(expected.Wall)}, actual)
	}
	var marked, unmarked, added Mark
	marked.ReleaseGarbage(newEnd(1000, 5000), newWindow(time.Minute))
	marked.ReleaseGarbage(newEnd(2000, 6000), paused)
	requireReleased(marked, newEnd(940, 4940))
	marked.ReleaseGarbage(newEnd(3000, 7000), newWindow(time.Minute))
	requireReleased(marked, newEnd(2940, 6940))

	unmarked.ReleaseGarbage(newEnd(2000, 6000), paused)
	unmarked.ReleaseGarbage(newEnd(3000, 7000), paused)
	requireReleased(unmarked, newEnd(1940, 5940))

	added.ReleaseGarbage(newEnd(1, 6000), paused)
	added.ReleaseGarbage(newEnd(1001, 7000), paused)
	requireReleased(added, newEnd(0, 4940))
}

func TestForkStopsTheExpiryAndTheReadsOfOtherCells(t *testing.T) {
	b := newTestBackup(t)
	for index := range uint64(9) {
		b.addSnapshot(newVolume(1, 1, 1), index)
	}
	require.NoError(t, b.CheckNotForked(t.Context()))
	require.NoError(t, b.forks.WriteEmptyBlob(t.Context(), b.Cell.String()))
	require.ErrorIs(t, b.CheckNotForked(t.Context()), ErrNotRestorable)
	require.NoError(t, b.DeleteExpired(t.Context(), newWindow(1), Position{1, 1}, SnapshotAge{}))
	require.Len(t, b.listNames(b.Snapshots), 9)
}
