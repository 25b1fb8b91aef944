package witness

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

// markSyncInterval is the minimum time between two writes of a MarkStore.
const markSyncInterval = 10 * time.Millisecond

// WitnessedMark is a LogMark with the term of its entry, or 0 if that is unknown.
type WitnessedMark struct {
	LogMark
	Term uint64
}

// MarkStore holds the highest log mark that leaders have reported for each replica on
// other nodes. It is safe for concurrent use.
type MarkStore struct {
	logger *slog.Logger
	// file is nil if it could not be opened. The marks then last until the process ends.
	file     *ledgerFile
	sequence uint64
	// changed has a value while file lacks a mark.
	changed chan struct{}

	mutex sync.Mutex
	marks []WitnessedMark
}

// OpenMarkStore loads the marks in directory. An error is only logged, because no replica of this node needs them.
func OpenMarkStore(fs vfs.FS, directory string, logger *slog.Logger) *MarkStore {
	file, stored, err := openLedgerFile(fs, directory, "witnessed-marks")
	if err != nil {
		logger.Error("failed to open the witnessed log marks", "error", err)
	}
	store := &MarkStore{logger: logger, changed: make(chan struct{}, 1)}
	if err == nil {
		store.file = file
	}
	if stored != nil {
		store.sequence = stored.Sequence
		for i, mark := range stored.logMarks {
			store.marks = append(store.marks, WitnessedMark{LogMark: mark})
			if stored.markTerms != nil {
				store.marks[i].Term = stored.markTerms[i]
			}
		}
	}
	return store
}

// ListMarks returns the marks of cell.
func (s *MarkStore) ListMarks(cell uint64) []WitnessedMark {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.marks), func(mark WitnessedMark) bool { return mark.Cell != cell })
}

// AddMarks replaces earlier marks of the same replicas. Run syncs them later.
func (s *MarkStore) AddMarks(marks []WitnessedMark) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, mark := range marks {
		index := slices.IndexFunc(s.marks, func(known WitnessedMark) bool {
			return known.Cell == mark.Cell && known.ReplicaID == mark.ReplicaID
		})
		switch {
		case index < 0:
			s.marks = append(s.marks, mark)
		case s.marks[index].Compare(mark.LogMark) < 0:
			if s.marks[index].Incarnation == mark.Incarnation {
				mark.Term = max(mark.Term, s.marks[index].Term) // The later mark may have no term.
			}
			s.marks[index] = mark
		default:
			continue
		}
		select {
		case s.changed <- struct{}{}:
		default:
		}
	}
}

// Run syncs added marks until ctx ends.
func (s *MarkStore) Run(ctx context.Context) {
	hasFailed := false
	for s.file != nil && concurrent.Sleep(ctx, markSyncInterval) {
		select {
		case <-ctx.Done():
			return
		case <-s.changed:
		}
		s.sequence++
		content := ledgerContent{ledgerHeader: ledgerHeader{Sequence: s.sequence}}
		s.mutex.Lock()
		for _, mark := range s.marks {
			content.logMarks = append(content.logMarks, mark.LogMark)
			content.markTerms = append(content.markTerms, mark.Term)
		}
		s.mutex.Unlock()
		err := s.file.write(content)
		if err != nil && !hasFailed {
			s.logger.Error("failed to write the witnessed log marks", "error", err)
		}
		hasFailed = err != nil
	}
}

// Close closes the files. Run must have returned.
func (s *MarkStore) Close() error {
	if s.file == nil {
		return nil
	}
	return s.file.close()
}
