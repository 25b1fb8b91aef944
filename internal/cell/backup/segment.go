package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// A segment ends with the entry that reaches maxSegmentEffectsSize or maxSegmentTableCount.
const (
	maxSegmentEffectsSize = 8 << 20
	maxSegmentTableCount  = 16
)

var errGap = errors.New("the replica no longer has an entry that the backup lacks")

// segment is a run of entries on its way from a replica to the store.
type segment struct {
	peerpb.BackupSegment
	name segmentName
	// lastTime is zero if no entry has a time.
	lastTime cell.EntryTime
	tables   []loggedTable
}

type loggedTable struct {
	entry position
	table kv.Table
}

// newSegment returns an empty successor of previous.
func newSegment(volume volumeName, previous link) *segment {
	return &segment{
		BackupSegment: peerpb.BackupSegment{FirstIndex: previous.index + 1},
		name: segmentName{
			position:     position{volume.incarnation, previous.index},
			firstIndex:   previous.index + 1,
			previousHash: previous.hash,
			volume:       volume,
		},
	}
}

func (s *segment) isEmpty() bool { return s.name.index < s.name.firstIndex }

func (s *segment) isFull() bool {
	return s.name.size-s.name.tableSize >= maxSegmentEffectsSize || len(s.tables) >= maxSegmentTableCount
}

// copyEntries fills the segment with the synced entries of source up to lastIndex, and stores it unless it is empty.
func (s *segment) copyEntries(ctx context.Context, source *replica.Replica, lastIndex uint64, target cellBackup) error {
	if err := s.readEntries(source, lastIndex); err != nil || s.isEmpty() {
		return err
	}
	s.ProtocolVersion = source.Descriptor().GetProtocolVersion()
	_, store := source.Files()
	uploadTable := func(ctx context.Context, _ int, logged loggedTable) error {
		file, err := store.Tables().Open(logged.table)
		if err != nil {
			return fmt.Errorf("%w: %w", errGap, err)
		}
		defer file.Close()
		content := blob.Content{Source: file, Size: logged.table.Size}
		return target.tables.writeBlob(ctx, formatTableName(logged.entry, logged.table), content)
	}
	if err := concurrent.ForEach(ctx, maxConcurrentRequests, s.tables, uploadTable); err != nil {
		return err
	}
	return s.writeEntries(ctx, target)
}

func (s *segment) writeEntries(ctx context.Context, target cellBackup) error {
	encoded, err := encodeMessage(&s.BackupSegment)
	if err != nil {
		return err
	}
	if s.name.volume.writer != layout1Writer {
		s.name.storedSize, s.name.hash = int64(len(encoded)), hashSegment(s.name.previousHash, &s.BackupSegment)
	}
	return target.openVolume(s.name.volume).writeBlob(ctx, s.name.String(), blob.NewContent(encoded))
}

func (s *segment) readEntries(source *replica.Replica, lastIndex uint64) error {
	var page []kv.Batch
	for ; s.name.index < lastIndex && !s.isFull(); page = page[1:] {
		if len(page) == 0 {
			var err error
			if page, err = source.ReadEffects(s.name.index + 1); errors.Is(err, replica.ErrTruncated) {
				return errGap
			} else if err != nil {
				return err
			}
		}
		if len(page) == 0 {
			break
		}
		s.addEntry(page[0])
	}
	return s.findLastTime()
}

func (s *segment) addEntry(effects kv.Batch) {
	s.Entries, s.name.position = append(s.Entries, effects), s.name.next()
	s.name.size += int64(len(effects))
	for _, table := range effects.Tables() {
		if logged := (loggedTable{s.name.position, table}); !slices.Contains(s.tables, logged) {
			s.tables = append(s.tables, logged)
			s.name.size += table.Size
			s.name.tableSize += table.Size
		}
	}
}

// findLastTime decodes only the last entry that has a time.
func (s *segment) findLastTime() error {
	for _, effects := range slices.Backward(s.Entries) {
		logged, err := cell.ParseEntryTime(effects)
		if err != nil || logged.Cell != 0 {
			s.lastTime, s.name.time = logged, newWallTime(logged.Wall)
			return err
		}
	}
	return nil
}
