package upload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/backup"
)

func newWriter(term, nonce uint64) backup.WriterID { return backup.WriterID{Term: term, Nonce: nonce} }

func newPosition(incarnation, index uint64) backup.Position {
	return backup.Position{Incarnation: incarnation, Index: index}
}

func TestWriterHistoryRecognizesOtherCopiesOfTheCell(t *testing.T) {
	history := WriterHistory{}.addWriter(backup.Layout1Writer).endLastWriter(5, 0).
		addWriter(backup.WriterID{Term: 2, Nonce: 1}).endLastWriter(10, 0).addWriter(backup.WriterID{Term: 3, Nonce: 1})
	for name, test := range map[string]struct {
		writer   backup.WriterID
		last     backup.Position
		expected error
	}{
		"own term":                         {newWriter(3, 1), newPosition(2, 99), nil},
		"previous leader":                  {newWriter(2, 1), newPosition(2, 10), nil},
		"previous release":                 {backup.Layout1Writer, newPosition(2, 5), nil},
		"earlier incarnation":              {newWriter(9, 7), newPosition(1, 99), nil},
		"original after the copy":          {newWriter(2, 1), newPosition(2, 11), ErrDiverged},
		"original of the previous release": {backup.Layout1Writer, newPosition(2, 6), ErrDiverged},
		"other leader of the same term":    {newWriter(3, 7), newPosition(2, 11), ErrDiverged},
		"later incarnation":                {newWriter(3, 1), newPosition(3, 1), ErrDiverged},
	} {
		found := backup.Chain{LastByWriter: map[backup.WriterID]backup.Position{test.writer: test.last}}
		require.ErrorIs(t, history.checkWriters(found, 2), test.expected, name)
	}
	for term := range uint64(maxWriterCount) {
		history = history.endLastWriter(20, 0).addWriter(backup.WriterID{Term: 4 + term, Nonce: 1})
	}
	require.Len(t, history, maxWriterCount)
	require.True(t, history.includesEntry(backup.WriterID{Term: 2, Nonce: 1}, 10), "a forgotten writer")
	require.False(t, history.includesEntry(backup.WriterID{Term: 9, Nonce: 7}, 10))
}

func TestCellIsACopyOnlyIfNoKnownMemberHasKeptItsDirectory(t *testing.T) {
	last := &peerpb.BackupWriters_Writer{Term: 5, DirectoryIdByReplica: map[uint64]uint64{1: 10, 2: 20}}
	var restarted, follower Term
	follower.start.FollowedTerm = last.Term
	require.False(t, follower.isCopyOf(last, map[uint64]uint64{1: 11}))
	require.True(t, restarted.isCopyOf(last, map[uint64]uint64{1: 11, 3: 30}))
	require.False(t, restarted.isCopyOf(last, map[uint64]uint64{1: 11, 2: 20}))
	require.False(t, restarted.isCopyOf(last, map[uint64]uint64{3: 30, 4: 40}))
}
