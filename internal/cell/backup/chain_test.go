package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/testing/filedamage"
)

func TestLayout1ChainMergesOverlappingSegmentsAndEndsAtAGap(t *testing.T) {
	b, volume := newTestBackup(t), newVolume(1, 0, 0)
	b.addSnapshot(volume, 2)
	b.addSegments(volume, Link{}, "abcd", "ef", "g")
	b.addSegment(volume, Link{Index: 4}, "efgh")
	b.addSegment(volume, Link{Index: 9}, "jkl")
	b.addSegment(VolumeName{Position: Position{2, 9}}, Link{Index: 8}, "I")
	found, err := b.findLastChain(t.Context())
	require.Equal(t, "cdefgh", b.readContent(found, err))
	require.False(t, found.findLoss().isLastSegment)
	_, err = b.FindChain(t.Context(), 1)
	require.ErrorIs(t, err, ErrNotRestorable)
}

func TestChainIgnoresTheLateUploadsOfADeposedLeader(t *testing.T) {
	b, deposed := newTestBackup(t), newVolume(1, 1, 1)
	b.addSnapshot(deposed, 1)
	shared := b.addSegments(deposed, Link{}, "ab", "c", "de")[0]
	b.addSegments(newVolume(3, 2, 1), shared.GetEnd(), "cd", "ef")
	found, err := b.findLastChain(t.Context())
	require.Equal(t, "bcdef", b.readContent(found, err))
	require.Nil(t, found.findLoss())
}

func TestChainDoesNotMixTheEntriesOfTwoCopiesOfACell(t *testing.T) {
	b, original := newTestBackup(t), newVolume(1, 1, 1)
	b.addSnapshot(original, 1)
	shared := b.addSegments(original, Link{}, "ab", "cd")[0]
	cloned := b.addSegments(newVolume(3, 2, 7), shared.GetEnd(), "CD", "EF")
	require.Equal(t, "bCDEF", b.readContent(b.findLastChain(t.Context())))
	require.NoError(t, os.Remove(b.getSegmentPath(cloned[0])))
	require.Equal(t, "bcd", b.readContent(b.findLastChain(t.Context())))
}

func TestSegmentWithTheContentOfAnotherIsDamaged(t *testing.T) {
	b := newTestBackup(t)
	own, other := b.addSegment(newVolume(1, 1, 1), Link{}, "ab"), b.addSegment(newVolume(1, 1, 7), Link{}, "AB")
	require.NoError(t, os.Rename(b.getSegmentPath(other), b.getSegmentPath(own)))
	require.ErrorIs(t, b.verifySegment(t.Context(), own, SnapshotName{}), ErrDamaged)
}

func TestDamagedSegmentIsANamedLoss(t *testing.T) {
	for layout, volume := range map[string]VolumeName{"1": newVolume(1, 0, 0), "2": newVolume(1, 1, 1)} {
		for name, damage := range filedamage.ByName {
			t.Run("layout "+layout+", "+name, func(t *testing.T) {
				b := newTestBackup(t)
				b.addSnapshot(volume, 1)
				segments := b.addSegments(volume, Link{}, "ab", "cd", "ef", "gh")
				require.NoError(t, damage(b.getSegmentPath(segments[3])))
				found, err := b.findVerifiedChain(t.Context())
				require.Equal(t, "bcdef", b.readContent(found, err))
				unaccepted, err := CheckLosses(nil, found.findLoss())
				require.NoError(t, err)
				require.Equal(t, name != "deleted", len(unaccepted) == 1)

				require.NoError(t, damage(b.getSegmentPath(segments[1])))
				found, err = b.findVerifiedChain(t.Context())
				require.Equal(t, "b", b.readContent(found, err))
				_, err = CheckLosses([]string{"cell-001:6"}, found.findLoss())
				require.ErrorContains(t, err, "--accept-loss cell-001:2")
				unaccepted, err = CheckLosses([]string{"cell-001:2"}, found.findLoss())
				require.NoError(t, err)
				require.Empty(t, unaccepted)
			})
		}
	}
}

func TestDeletedVolumeIsAGap(t *testing.T) {
	b, end := newTestBackup(t), Link{}
	b.addSnapshot(newVolume(1, 1, 1), 1)
	for _, content := range []string{"ab", "cd", "ef"} {
		end = b.addSegment(newVolume(end.Index+1, 1, 1), end, content).GetEnd()
	}
	require.NoError(t, b.deleteVolume(t.Context(), newVolume(3, 1, 1)))
	found, err := b.findLastChain(t.Context())
	require.Equal(t, "b", b.readContent(found, err))
	require.False(t, found.findLoss().isLastSegment)
}

func TestSnapshotWithoutAnyLogIsAGap(t *testing.T) {
	for _, volume := range []VolumeName{newVolume(1, 0, 0), newVolume(1, 1, 1)} {
		b := newTestBackup(t)
		b.addSnapshot(volume, 1)
		found, err := b.findLastChain(t.Context())
		require.NoError(t, err)
		_, err = CheckLosses(nil, found.findLoss())
		require.ErrorContains(t, err, "--accept-loss cell-001:1")
	}
}

func TestRestoreReplaysTheLogAcrossADamagedSnapshot(t *testing.T) {
	for name, damage := range filedamage.ByName {
		t.Run(name, func(t *testing.T) {
			b, volume := newTestBackup(t), newVolume(1, 1, 1)
			file := b.addFile(1, "-new")
			b.addSnapshot(volume, 1, b.addFile(1, "-old"))
			b.addSnapshot(volume, 3, file)
			b.addSegments(volume, Link{}, "ab", "cd")
			require.NoError(t, damage(filepath.Join(b.store.root, b.Files.getPath(file))))
			found, err := b.findVerifiedChain(t.Context())
			require.Equal(t, "bcd", b.readContent(found, err))
			require.Nil(t, found.findLoss())
		})
	}
}

func TestRestoreChoosesTheChainThatNoClockJumpedAcross(t *testing.T) {
	for name, test := range map[string]struct {
		// seconds holds the time of each entry. The entry at stepIndex is the first after the clock went back.
		seconds       []WallTime
		stepIndex     uint64
		expectedIndex uint64
	}{
		"back and corrected":  {[]WallTime{500, 600, 601, 5, 6, 700}, 4, 3},
		"ahead and corrected": {[]WallTime{500, 5000, 501, 600, 601, 700}, 3, 5},
	} {
		b, volume, end := newTestBackup(t), newVolume(1, 1, 1), Link{}
		for _, second := range test.seconds {
			next, instant := NewSegment(volume, end), second*WallTime(time.Second)
			next.AddEntry(kv.Batch{0})
			next.Name.Time = instant
			require.NoError(t, next.WriteEntries(t.Context(), b.CellBackup))
			if end = next.Name.GetEnd(); end.Index == 1 || end.Index == test.stepIndex {
				snapshot := SnapshotName{next.Name.Position, instant, instant, volume}
				require.NoError(t, b.Snapshots.WriteMessage(t.Context(), snapshot.String(), &peerpb.BackupSnapshot{}))
			}
		}
		found, err := b.FindChain(t.Context(), 600*WallTime(time.Second))
		require.NoError(t, err)
		require.Equal(t, test.expectedIndex, found.LastIndex, name)
	}
}

func TestScrubFindsAFlippedBitInAnEarlierInterval(t *testing.T) {
	b, volume := newTestBackup(t), newVolume(1, 1, 1)
	earlier := interval{b.addSnapshot(volume, 1), b.addSnapshot(volume, 5)}
	path := b.getSegmentPath(b.addSegments(volume, Link{}, "ab", "cd", "ef")[1])
	for _, expected := range []error{ErrDamaged, nil} {
		require.NoError(t, filedamage.FlipBit(path))
		require.NoError(t, newUnlimitedScrub(b.CellBackup, SnapshotName{}).Run(t.Context()))
		require.ErrorIs(t, b.checkInterval(t.Context(), earlier, nil), expected)
	}
}
