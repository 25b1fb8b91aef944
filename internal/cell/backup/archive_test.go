package backup

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage/blob"
)

func newArchive(t *testing.T) archive {
	region, err := OpenRegion("file://"+t.TempDir(), "region")
	require.NoError(t, err)
	return region.openCell(1)
}

// addSegment stores entries whose content and time are their index.
func (a archive) addSegment(t *testing.T, incarnation, firstIndex, lastIndex uint64) {
	stored := &peerpb.BackupSegment{FirstIndex: firstIndex}
	for index := firstIndex; index <= lastIndex; index++ {
		stored.Entries = append(stored.Entries, []byte{byte(index)})
	}
	name := segmentName{position: position{incarnation, lastIndex}, firstIndex: firstIndex, time: wallTime(lastIndex)}
	require.NoError(t, a.log.writeMessage(t.Context(), name.String(), stored))
}

func (a archive) addSnapshot(t *testing.T, index uint64, blobs ...string) {
	stored := &peerpb.BackupSnapshot{}
	for _, name := range blobs {
		stored.Files = append(stored.Files, &peerpb.BackupSnapshot_File{Blob: name})
	}
	name := snapshotName{position: position{1, index}, time: wallTime(index)}
	require.NoError(t, a.snapshots.writeMessage(t.Context(), name.String(), stored))
}

func (a archive) addFile(t *testing.T, term uint64, suffix string) string {
	name := position{1, term}.String() + suffix
	require.NoError(t, a.files.writeBlob(t.Context(), name, blob.NewContent(nil)))
	return name
}

func (a archive) readEntriesFrom(t *testing.T, instant wallTime) (indexes []byte) {
	found, err := a.findChain(t.Context(), instant)
	require.NoError(t, err)
	require.NoError(t, found.scanEntries(t.Context(), func(_ position, effects kv.Batch) error {
		indexes = append(indexes, effects...)
		return nil
	}))
	return indexes
}

func TestChainMergesOverlappingSegmentsAndEndsAtAGap(t *testing.T) {
	a := newArchive(t)
	a.addSnapshot(t, 2)
	for _, bounds := range [][2]uint64{{1, 4}, {5, 6}, {5, 8}, {7, 7}, {10, 12}} {
		a.addSegment(t, 1, bounds[0], bounds[1])
	}
	a.addSegment(t, 2, 9, 9)
	require.Equal(t, []byte{3, 4, 5, 6, 7, 8}, a.readEntriesFrom(t, endOfTime))
	_, err := a.findChain(t.Context(), 1)
	require.ErrorIs(t, err, ErrNotRestorable)
}

func TestExpiryKeepsTheWindowAndTheUploadsOfALaterLeader(t *testing.T) {
	a := newArchive(t)
	shared, unpublished := a.addFile(t, 4, "-shared"), a.addFile(t, 6, "-unpublished")
	a.addFile(t, 5, "-abandoned")
	a.addSnapshot(t, 1, shared, a.addFile(t, 4, "-expired"))
	a.addSnapshot(t, 4, shared)
	a.addSnapshot(t, 6)
	a.addSegment(t, 1, 2, 3)
	a.addSegment(t, 1, 4, 7)
	require.NoError(t, a.deleteExpired(t.Context(), 5, position{1, 5}))

	require.Equal(t, []byte{5, 6, 7}, a.readEntriesFrom(t, 5))
	files, err := a.files.listNames(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, []string{shared, unpublished}, files)
	segments, err := a.log.listNames(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, segments, 1)
}

func TestNewerFormatIsRefused(t *testing.T) {
	encoded := append([]byte(magic), formatVersion+1)
	encoded = binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))
	require.EqualError(t, decodeMessage(encoded, &peerpb.BackupSegment{}), "format version is 2, expected 1")
}
