package backup

import (
	"context"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// A segment ends with the entry that reaches maxSegmentEffectsSize or maxSegmentTableCount.
const (
	maxSegmentEffectsSize = 8 << 20
	maxSegmentTableCount  = 16
)

// Segment is a run of entries on its way from a replica to the store.
type Segment struct {
	peerpb.BackupSegment
	Name SegmentName
	// LastTime is zero if no entry has a time.
	LastTime cell.EntryTime
	Tables   []LoggedTable
}

// LoggedTable is a table with the entry that ingests it.
type LoggedTable struct {
	Entry Position
	Table kv.Table
}

// NewSegment returns an empty successor of previous.
func NewSegment(volume VolumeName, previous Link) *Segment {
	return &Segment{
		BackupSegment: peerpb.BackupSegment{FirstIndex: previous.Index + 1},
		Name: SegmentName{
			Position:     Position{volume.Incarnation, previous.Index},
			firstIndex:   previous.Index + 1,
			PreviousHash: previous.Hash,
			Volume:       volume,
		},
	}
}

// IsEmpty reports whether s has no entry.
func (s *Segment) IsEmpty() bool { return s.Name.Index < s.Name.firstIndex }

// IsFull reports whether the next entry belongs in another segment.
func (s *Segment) IsFull() bool {
	return s.Name.Size-s.Name.tableSize >= maxSegmentEffectsSize || len(s.Tables) >= maxSegmentTableCount
}

// WriteEntries completes the name of s and stores it. Its tables must be stored first.
func (s *Segment) WriteEntries(ctx context.Context, target CellBackup) error {
	encoded, err := encodeMessage(&s.BackupSegment)
	if err != nil {
		return err
	}
	if s.Name.Volume.Writer != Layout1Writer {
		s.Name.storedSize, s.Name.Hash = int64(len(encoded)), hashSegment(s.Name.PreviousHash, &s.BackupSegment)
	}
	return target.openVolume(s.Name.Volume).WriteBlob(ctx, s.Name.String(), blob.NewContent(encoded))
}

// AddEntry appends the next entry of the log.
func (s *Segment) AddEntry(effects kv.Batch) {
	s.Entries, s.Name.Position = append(s.Entries, effects), s.Name.next()
	s.Name.Size += int64(len(effects))
	for _, table := range effects.Tables() {
		if logged := (LoggedTable{s.Name.Position, table}); !slices.Contains(s.Tables, logged) {
			s.Tables = append(s.Tables, logged)
			s.Name.Size += table.Size
			s.Name.tableSize += table.Size
		}
	}
}

// FindLastTime decodes only the last entry that has a time.
func (s *Segment) FindLastTime() error {
	for _, effects := range slices.Backward(s.Entries) {
		logged, err := cell.ParseEntryTime(effects)
		if err != nil || logged.Cell != 0 {
			s.LastTime, s.Name.Time = logged, NewWallTime(logged.Wall)
			return err
		}
	}
	return nil
}
