package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/testing/filedamage"
)

// addIntervals gives each of intervalCount+1 snapshots its own file, and a volume with one segment per byte of content.
func (b testBackup) addIntervals(intervalCount int, content string) (snapshots []SnapshotName) {
	var end Link
	for i := range uint64(intervalCount + 1) {
		volume := newVolume(end.Index+1, 1, 1)
		snapshots = append(snapshots, b.addSnapshot(volume, end.Index+1, b.addFile(i, "-file")))
		for _, entry := range content {
			end = b.addSegment(volume, end, string(entry)).GetEnd()
		}
	}
	return snapshots
}

func (b testBackup) runMergePass(newest SnapshotName) {
	require.NoError(b.t, b.MergeSegments(b.t.Context(), newest, semaphore.NewWeighted(1)))
}

// findDamagedSnapshots makes one check, and returns the start of each damaged interval.
func (b testBackup) findDamagedSnapshots(checked *History) (damaged []SnapshotName) {
	stored, err := b.TakeInventory(b.t.Context())
	require.NoError(b.t, err)
	require.NoError(b.t, checked.CheckIntervals(b.t.Context(), stored))
	for _, next := range ListIntervals(stored.Snapshots) {
		if checked.damageByInterval[next] != nil {
			damaged = append(damaged, next.Start)
		}
	}
	return damaged
}

func TestOneCheckCoversEveryFileOfTheWindow(t *testing.T) {
	b := newTestBackup(t)
	snapshots, checked := b.addIntervals(48, "abcdefghijklmnopqrstuvwxyz"), NewHistory(b.CellBackup)
	for range 2 {
		require.Empty(t, b.findDamagedSnapshots(checked))
		b.runMergePass(snapshots[48])
	}
	b.store.requestCount.Store(0)
	require.Empty(t, b.findDamagedSnapshots(checked))
	require.EqualValues(t, 4, b.store.requestCount.Load(), "one listing of each directory")

	volume := b.openVolume(snapshots[20].Volume)
	for _, path := range []string{
		volume.getPath(b.listNames(volume)[0]),
		b.Files.getPath(b.listNames(b.Files)[20]),
	} {
		path = filepath.Join(b.store.root, path)
		intact, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, damage := range []func(string) error{filedamage.Truncate, os.Remove} {
			require.NoError(t, damage(path))
			require.Contains(t, b.findDamagedSnapshots(checked), snapshots[20])
			require.NoError(t, os.WriteFile(path, intact, 0o600))
			require.Empty(t, b.findDamagedSnapshots(checked))
		}
	}
	for _, damage := range []func(string) error{filedamage.FlipBit, filedamage.Truncate} {
		require.NoError(t, damage(filepath.Join(b.store.root, b.Snapshots.getPath(snapshots[30].String()))))
		require.NoError(t, newUnlimitedScrub(b.CellBackup, SnapshotName{}).Run(t.Context()))
		require.Equal(t, snapshots[30:31], b.findDamagedSnapshots(checked))
	}
}

func TestEveryStateIsRestorableAtEachStepOfAMerge(t *testing.T) {
	b := newTestBackup(t)
	snapshots := b.addIntervals(2, "abcd")
	volume := b.openVolume(snapshots[0].Volume)
	parts := b.listNames(volume)
	requireContent := func() {
		t.Helper()
		require.Equal(t, "bcdabcdabcd", b.readContent(b.FollowLog(t.Context(), snapshots[0])))
		require.Equal(t, "bcd", b.readContent(b.FindChain(t.Context(), 2)))
	}
	b.runMergePass(snapshots[2])
	require.Subset(t, b.listNames(volume), parts, "readers may still use the parts")
	requireContent()
	require.NoError(t, volume.DeleteBlob(t.Context(), parts[1]))
	requireContent()
	b.runMergePass(snapshots[2])
	require.Len(t, b.listNames(volume), 1)
	require.Len(t, b.listNames(b.openVolume(snapshots[2].Volume)), 4)
	requireContent()
}

func TestDamagedMergedSegmentIsWrittenAgainBeforeItsPartsAreDeleted(t *testing.T) {
	for name, damage := range filedamage.ByName {
		t.Run(name, func(t *testing.T) {
			b := newTestBackup(t)
			snapshots := b.addIntervals(1, "abcd")
			b.runMergePass(snapshots[1])
			found, err := b.FollowLog(t.Context(), snapshots[0])
			require.NoError(t, err)
			require.NoError(t, damage(b.getSegmentPath(found.Segments[0])))
			for _, expectedCount := range []int{5, 1} {
				b.runMergePass(snapshots[1])
				require.Len(t, b.listNames(b.openVolume(snapshots[0].Volume)), expectedCount)
				require.Equal(t, "bcdabcd", b.readContent(b.FollowLog(t.Context(), snapshots[0])))
			}
		})
	}
}

func TestMergeKeepsEveryBranchOfTheLog(t *testing.T) {
	first := newVolume(1, 1, 1)
	for name, addLog := range map[string]func(testBackup) Link{
		"late uploads of a deposed leader": func(b testBackup) Link {
			shared := b.addSegments(first, Link{}, "a", "b", "c", "d")[1]
			return b.addSegments(newVolume(3, 2, 1), shared.GetEnd(), "cde", "f")[1].GetEnd()
		},
		"repair of a first segment": func(b testBackup) Link {
			lost := b.addSegments(first, Link{}, "a", "b", "cd", "e")[0]
			require.NoError(t, os.Remove(b.getSegmentPath(lost)))
			return b.addSegments(first, Link{}, "abcde", "f")[1].GetEnd()
		},
	} {
		b, last := newTestBackup(t), newVolume(7, 3, 1)
		oldest, newest := b.addSnapshot(first, 0), b.addSnapshot(last, 7)
		b.addSegment(last, addLog(b), "g")
		for range 2 {
			b.runMergePass(newest)
			require.Equal(t, "abcdefg", b.readContent(b.FollowLog(t.Context(), oldest)), name)
		}
	}
}

func TestMergedSegmentHidesNoClockJump(t *testing.T) {
	b, volume, end := newTestBackup(t), newVolume(1, 1, 1), Link{}
	oldest := b.addSnapshot(volume, 0)
	for _, second := range []WallTime{100, 150, 200, 5000, 5001, 201, 202} {
		next := NewSegment(volume, end)
		next.AddEntry(kv.Batch{0})
		next.Name.Time = second * WallTime(time.Second)
		require.NoError(t, next.WriteEntries(t.Context(), b.CellBackup))
		end = next.Name.GetEnd()
	}
	b.runMergePass(b.addSnapshot(newVolume(8, 1, 1), 8))
	found, err := b.FollowLog(t.Context(), oldest)
	require.NoError(t, err)
	require.Len(t, found.Segments, 3)
	require.Zero(t, found.measureSilence(WallTime(190*time.Second)))
	require.Greater(t, found.measureSilence(WallTime(1000*time.Second)), MaxClockSkew)
}

func TestMissingSegmentBeforeARecoveryOrAGapIsDamage(t *testing.T) {
	for name, test := range map[string]struct {
		endIncarnation uint64
		deletedIndex   int
	}{
		"inner segment before a recovery": {2, 1},
		"last segment before a recovery":  {2, 2},
		"inner segment before a gap":      {1, 1},
	} {
		b, volume := newTestBackup(t), newVolume(1, 1, 1)
		end := SnapshotName{Position: Position{test.endIncarnation, 21}, ContinuousSince: 21}
		last := interval{b.addSnapshot(volume, 1), end}
		segments := b.addSegments(volume, Link{}, "ab", "cd", "ef")
		b.addMark(Mark{Position: segments[2].Position})
		b.addSegment(VolumeName{Position{test.endIncarnation, 20}, volume.Writer}, Link{Index: 19}, "tuv")
		require.NoError(t, b.checkInterval(t.Context(), last, nil), name)
		require.NoError(t, os.Remove(b.getSegmentPath(segments[test.deletedIndex])))
		require.ErrorIs(t, b.checkInterval(t.Context(), last, nil), ErrDamaged, name)
	}
}

func TestOneCheckCoversEverySegmentOfLayout1(t *testing.T) {
	b, volume := newTestBackup(t), newVolume(1, 0, 0)
	segments, checked := b.addSegments(volume, Link{}, "ab", "cd", "ef", "gh", "ij", "kl"), NewHistory(b.CellBackup)
	for index := range uint64(6) {
		b.addSnapshot(volume, 2*index)
	}
	require.Empty(t, b.findDamagedSnapshots(checked))
	require.NoError(t, os.Remove(b.getSegmentPath(segments[0])))
	require.NoError(t, filedamage.Truncate(b.getSegmentPath(segments[4])))
	require.Len(t, b.findDamagedSnapshots(checked), 2)
}
