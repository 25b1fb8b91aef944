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
	b.addSegments(volume, link{}, "abcd", "ef", "g")
	b.addSegment(volume, link{index: 4}, "efgh")
	b.addSegment(volume, link{index: 9}, "jkl")
	b.addSegment(volumeName{position: position{2, 9}}, link{index: 8}, "I")
	found, err := b.findLastChain(t.Context())
	require.Equal(t, "cdefgh", b.readContent(found, err))
	require.False(t, found.findLoss().isLastSegment)
	_, err = b.findChain(t.Context(), 1)
	require.ErrorIs(t, err, ErrNotRestorable)
}

func TestChainIgnoresTheLateUploadsOfADeposedLeader(t *testing.T) {
	b, deposed := newTestBackup(t), newVolume(1, 1, 1)
	b.addSnapshot(deposed, 1)
	shared := b.addSegments(deposed, link{}, "ab", "c", "de")[0]
	b.addSegments(newVolume(3, 2, 1), shared.getEnd(), "cd", "ef")
	found, err := b.findLastChain(t.Context())
	require.Equal(t, "bcdef", b.readContent(found, err))
	require.Nil(t, found.findLoss())
}

func TestChainDoesNotMixTheEntriesOfTwoCopiesOfACell(t *testing.T) {
	b, original := newTestBackup(t), newVolume(1, 1, 1)
	b.addSnapshot(original, 1)
	shared := b.addSegments(original, link{}, "ab", "cd")[0]
	cloned := b.addSegments(newVolume(3, 2, 7), shared.getEnd(), "CD", "EF")
	require.Equal(t, "bCDEF", b.readContent(b.findLastChain(t.Context())))
	require.NoError(t, os.Remove(b.getSegmentPath(cloned[0])))
	require.Equal(t, "bcd", b.readContent(b.findLastChain(t.Context())))
}

func TestSegmentWithTheContentOfAnotherIsDamaged(t *testing.T) {
	b := newTestBackup(t)
	own, other := b.addSegment(newVolume(1, 1, 1), link{}, "ab"), b.addSegment(newVolume(1, 1, 7), link{}, "AB")
	require.NoError(t, os.Rename(b.getSegmentPath(other), b.getSegmentPath(own)))
	require.ErrorIs(t, b.verifySegment(t.Context(), own, snapshotName{}), ErrDamaged)
}

func TestDamagedSegmentIsANamedLoss(t *testing.T) {
	for layout, volume := range map[string]volumeName{"1": newVolume(1, 0, 0), "2": newVolume(1, 1, 1)} {
		for name, damage := range filedamage.ByName {
			t.Run("layout "+layout+", "+name, func(t *testing.T) {
				b := newTestBackup(t)
				b.addSnapshot(volume, 1)
				segments := b.addSegments(volume, link{}, "ab", "cd", "ef", "gh")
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
	b, end := newTestBackup(t), link{}
	b.addSnapshot(newVolume(1, 1, 1), 1)
	for _, content := range []string{"ab", "cd", "ef"} {
		end = b.addSegment(newVolume(end.index+1, 1, 1), end, content).getEnd()
	}
	require.NoError(t, b.deleteVolume(t.Context(), newVolume(3, 1, 1)))
	found, err := b.findLastChain(t.Context())
	require.Equal(t, "b", b.readContent(found, err))
	require.False(t, found.findLoss().isLastSegment)
}

func TestSnapshotWithoutAnyLogIsAGap(t *testing.T) {
	for _, volume := range []volumeName{newVolume(1, 0, 0), newVolume(1, 1, 1)} {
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
			b.addSegments(volume, link{}, "ab", "cd")
			require.NoError(t, damage(filepath.Join(b.store.root, b.files.getPath(file))))
			found, err := b.findVerifiedChain(t.Context())
			require.Equal(t, "bcd", b.readContent(found, err))
			require.Nil(t, found.findLoss())
		})
	}
}

func TestRestoreChoosesTheChainThatNoClockJumpedAcross(t *testing.T) {
	for name, test := range map[string]struct {
		// seconds holds the time of each entry. The entry at stepIndex is the first after the clock went back.
		seconds       []wallTime
		stepIndex     uint64
		expectedIndex uint64
	}{
		"back and corrected":  {[]wallTime{500, 600, 601, 5, 6, 700}, 4, 3},
		"ahead and corrected": {[]wallTime{500, 5000, 501, 600, 601, 700}, 3, 5},
	} {
		b, volume, end := newTestBackup(t), newVolume(1, 1, 1), link{}
		for _, second := range test.seconds {
			next, instant := newSegment(volume, end), second*wallTime(time.Second)
			next.addEntry(kv.Batch{0})
			next.name.time = instant
			require.NoError(t, next.writeEntries(t.Context(), b.cellBackup))
			if end = next.name.getEnd(); end.index == 1 || end.index == test.stepIndex {
				snapshot := snapshotName{next.name.position, instant, instant, volume}
				require.NoError(t, b.snapshots.writeMessage(t.Context(), snapshot.String(), &peerpb.BackupSnapshot{}))
			}
		}
		found, err := b.findChain(t.Context(), 600*wallTime(time.Second))
		require.NoError(t, err)
		require.Equal(t, test.expectedIndex, found.lastIndex, name)
	}
}

func TestScrubFindsAFlippedBitInAnEarlierInterval(t *testing.T) {
	b, volume := newTestBackup(t), newVolume(1, 1, 1)
	earlier := interval{b.addSnapshot(volume, 1), b.addSnapshot(volume, 5)}
	path := b.getSegmentPath(b.addSegments(volume, link{}, "ab", "cd", "ef")[1])
	for _, expected := range []error{ErrDamaged, nil} {
		require.NoError(t, filedamage.FlipBit(path))
		require.NoError(t, newUnlimitedScrub(b.cellBackup, snapshotName{}).run(t.Context()))
		require.ErrorIs(t, b.checkInterval(t.Context(), earlier, nil), expected)
	}
}

func TestWriterHistoryRecognizesOtherCopiesOfTheCell(t *testing.T) {
	history := writerHistory{}.addWriter(layout1Writer).endLastWriter(5, 0).
		addWriter(writerID{2, 1}).endLastWriter(10, 0).addWriter(writerID{3, 1})
	for name, test := range map[string]struct {
		writer   writerID
		last     position
		expected error
	}{
		"own term":                         {writerID{3, 1}, position{2, 99}, nil},
		"previous leader":                  {writerID{2, 1}, position{2, 10}, nil},
		"previous release":                 {layout1Writer, position{2, 5}, nil},
		"earlier incarnation":              {writerID{9, 7}, position{1, 99}, nil},
		"original after the copy":          {writerID{2, 1}, position{2, 11}, errDiverged},
		"original of the previous release": {layout1Writer, position{2, 6}, errDiverged},
		"other leader of the same term":    {writerID{3, 7}, position{2, 11}, errDiverged},
		"later incarnation":                {writerID{3, 1}, position{3, 1}, errDiverged},
	} {
		found := chain{lastByWriter: map[writerID]position{test.writer: test.last}}
		require.ErrorIs(t, history.checkWriters(found, 2), test.expected, name)
	}
	for term := range uint64(maxWriterCount) {
		history = history.endLastWriter(20, 0).addWriter(writerID{4 + term, 1})
	}
	require.Len(t, history, maxWriterCount)
	require.True(t, history.includesEntry(writerID{2, 1}, 10), "a forgotten writer")
	require.False(t, history.includesEntry(writerID{9, 7}, 10))
}

func TestCellIsACopyOnlyIfNoKnownMemberHasKeptItsDirectory(t *testing.T) {
	last := &peerpb.BackupWriters_Writer{Term: 5, DirectoryIdByReplica: map[uint64]uint64{1: 10, 2: 20}}
	var restarted, follower term
	follower.start.FollowedTerm = last.Term
	require.False(t, follower.isCopyOf(last, map[uint64]uint64{1: 11}))
	require.True(t, restarted.isCopyOf(last, map[uint64]uint64{1: 11, 3: 30}))
	require.False(t, restarted.isCopyOf(last, map[uint64]uint64{1: 11, 2: 20}))
	require.False(t, restarted.isCopyOf(last, map[uint64]uint64{3: 30, 4: 40}))
}
