package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
)

func TestMarkShowsMissingLastSegments(t *testing.T) {
	for _, volume := range []volumeName{newVolume(1, 0, 0), newVolume(1, 1, 1)} {
		b := newTestBackup(t)
		b.addSnapshot(volume, 1)
		b.addSegments(volume, link{}, "ab", "cd")
		b.addMark(mark{position: position{1, 4}})
		found, err := b.findLastChain(t.Context())
		require.NoError(t, err)
		require.Nil(t, found.findLoss())

		b.addMark(mark{position: position{1, 5}})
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
	var written mark
	written.releaseGarbage(cell.EntryTime{Cell: time.Hour, Wall: time.Unix(100, 0)}, newWindow(time.Second))
	expected := mark{releasedCellTime: time.Hour - time.Second, releasedTime: newWallTime(time.Unix(99, 0))}
	require.Equal(t, expected, written)
	written.releaseGarbage(cell.EntryTime{Cell: 2 * time.Hour, Wall: time.Unix(9000, 0)}, newWindow(24*time.Hour))
	require.Equal(t, expected, written)
}

func TestPausedCellRecordsOnlyWhatItMayHaveReleasedEarlier(t *testing.T) {
	paused := newWindow(time.Minute)
	paused.GarbagePaused, paused.Revision = true, uint64(time.Unix(5000, 0).UnixMicro())
	newEnd := func(cellSecond, wallSecond int64) cell.EntryTime {
		return cell.EntryTime{Cell: time.Duration(cellSecond) * time.Second, Wall: time.Unix(wallSecond, 0)}
	}
	requireReleased := func(actual mark, expected cell.EntryTime) {
		t.Helper()
		require.Equal(t, mark{releasedCellTime: expected.Cell, releasedTime: newWallTime(expected.Wall)}, actual)
	}
	var marked, unmarked, added mark
	marked.releaseGarbage(newEnd(1000, 5000), newWindow(time.Minute))
	marked.releaseGarbage(newEnd(2000, 6000), paused)
	requireReleased(marked, newEnd(940, 4940))
	marked.releaseGarbage(newEnd(3000, 7000), newWindow(time.Minute))
	requireReleased(marked, newEnd(2940, 6940))

	unmarked.releaseGarbage(newEnd(2000, 6000), paused)
	unmarked.releaseGarbage(newEnd(3000, 7000), paused)
	requireReleased(unmarked, newEnd(1940, 5940))

	added.releaseGarbage(newEnd(1, 6000), paused)
	added.releaseGarbage(newEnd(1001, 7000), paused)
	requireReleased(added, newEnd(0, 4940))
}

func TestForkStopsTheExpiryAndTheReadsOfOtherCells(t *testing.T) {
	b := newTestBackup(t)
	for index := range uint64(9) {
		b.addSnapshot(newVolume(1, 1, 1), index)
	}
	require.NoError(t, b.checkNotForked(t.Context()))
	require.NoError(t, b.forks.writeEmptyBlob(t.Context(), b.cell.String()))
	require.ErrorIs(t, b.checkNotForked(t.Context()), ErrNotRestorable)
	require.NoError(t, b.deleteExpired(t.Context(), newWindow(1), position{1, 1}, snapshotAge{}))
	require.Len(t, b.listNames(b.snapshots), 9)
}

func TestOnlyANewIncarnationInheritsARecordedRelease(t *testing.T) {
	first := mark{position: position{1, 9}, releasedTime: 200}
	second := mark{position: position{2, 9}, releasedTime: 100}
	newest := chain{snapshot: snapshotName{position: position{1, 1}}}
	require.EqualValues(t, 200, findInheritedRelease([]mark{first}, newest, 2))
	newest.lastListed.position = position{2, 9}
	require.Zero(t, findInheritedRelease([]mark{first}, newest, 2), "its own marks are missing")
	require.Zero(t, findInheritedRelease([]mark{first}, newest, 3), "those of its predecessor are missing")
	require.EqualValues(t, 200, findInheritedRelease([]mark{first, second}, newest, 3))
}
