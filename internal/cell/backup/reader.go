package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// Reader rebuilds states of cells from backups, in a local directory.
type Reader struct {
	// FS is that of Engine.
	FS        vfs.FS
	Engine    *storage.Engine
	Directory string
	// GetDiskReport, unless it is nil, gives the reserve that a restore leaves free. It must not block.
	GetDiskReport func() *peerpb.DiskReport
	// WrapStore may be nil.
	WrapStore func(blob.Store) blob.Store
}

// PastState is a part of the state that a cell once had.
type PastState struct {
	*storage.PartialStore
	Ownership ownership.ReplicaState
	// End has only a Time unless ReadLastState sets it. The state has every write that was acknowledged before then.
	End
	// Only ReadLastState sets Buckets.
	Buckets *cellindexv1.AffectedBuckets

	// Step leads from the last entry to the next, whose time is zero if the chain lacks it.
	Step ClockStep
	// NextIndex is the index of that next entry, or 0.
	NextIndex uint64
}

// HasSuccessor reports whether the backup shows that s lasted until the requested instant.
func (s *PastState) HasSuccessor() bool { return !s.Step.To.Wall.IsZero() }

// ReadLastState returns the ownership and the bucket records at the end of a cell's backup.
// It downloads only a few tables and the log since the last snapshot. The caller closes the result.
func (r Reader) ReadLastState(ctx context.Context, region *Region, id routing.CellID) (_ *PastState, err error) {
	defer ContainPanic(&err)
	newest, err := region.OpenCell(id).findLastChain(ctx)
	if err != nil {
		return nil, err
	}
	state, err := r.ReadState(ctx, newest, EndOfTime, index.BucketRecordRange())
	if err != nil {
		return nil, err
	}
	lastTime := state.Time
	state.End = region.describeEnd(newest)
	if newest.discardTime == 0 {
		state.Time = lastTime
	}
	state.Buckets, err = cell.DescribeContent(state, routing.FullSpan)
	if err != nil {
		return nil, errors.Join(err, state.Close())
	}
	return state, nil
}

// ContainPanic turns a panic into an error. A caller that retries would otherwise stop one
// node after another with the same backup.
func ContainPanic(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic while reading the backup: %v\n%s", value, debug.Stack())
	}
}

// ReadState returns the ownership and ranges at the first step of c that passes instant.
func (r Reader) ReadState(ctx context.Context, c Chain, instant WallTime, ranges ...kv.Range) (*PastState, error) {
	files, err := c.ReadFileList(ctx, c.Snapshot)
	if err != nil {
		return nil, err
	}
	var fileNames []string
	for _, file := range files {
		fileNames = append(fileNames, file.Name)
	}
	for _, keyspace := range cell.OwnershipKeyspaces {
		ranges = append(ranges, kv.PrefixRange([]byte{keyspace}))
	}
	path := r.newTemporaryPath()
	store, err := r.Engine.OpenPartialStore(storage.PartialStoreConfig{
		Directory: path, Ranges: ranges, FileNames: fileNames, CheckFreeSpace: r.checkFreeSpace,
		FetchFile: func(fileIndex int) error {
			return r.downloadFile(ctx, c.CellBackup, files[fileIndex], path)
		},
	})
	if err != nil {
		return nil, fmt.Errorf("open snapshot %v of %v: %w", c.Snapshot, c.Cell, err)
	}
	state := &PastState{PartialStore: store}
	if err := state.replayLog(ctx, c, instant); err != nil {
		return nil, errors.Join(fmt.Errorf("read the backup of %v: %w", c.Cell, err), store.Close())
	}
	return state, nil
}

func (s *PastState) replayLog(ctx context.Context, c Chain, instant WallTime) error {
	previous, err := cell.ReadEntryTime(s)
	if err != nil {
		return err
	}
	err = c.ScanEntries(ctx, func(entry Position, effects kv.Batch) error {
		logged, err := cell.ParseEntryTime(effects)
		if err != nil {
			return err
		}
		if !logged.Wall.IsZero() {
			if (ClockStep{previous, logged}).EndsAfter(instant) {
				s.Step.To, s.NextIndex = logged, entry.Index
				return kv.ErrStopScan
			}
			previous = logged
		}
		if err := c.readTables(ctx, entry, effects, s.IngestTable); err != nil {
			return err
		}
		return s.Apply(effects)
	})
	if err != nil {
		return err
	}
	logged, timeErr := cell.ReadEntryTime(s)
	s.Time, s.Step.From = logged.Wall, logged
	s.Ownership, err = readOwnership(s, c.Snapshot.Incarnation)
	return errors.Join(timeErr, err)
}

func readOwnership(reader kv.Reader, incarnation uint64) (ownership.ReplicaState, error) {
	writes, err := kv.ReadKeyspaces(reader, cell.OwnershipKeyspaces)
	if err != nil {
		return ownership.ReplicaState{}, err
	}
	return cell.ParseReplicaState(writes, ownership.Incarnation(incarnation))
}

func (r Reader) newTemporaryPath() string {
	return r.FS.PathJoin(r.Directory, rand.Text())
}

func (r Reader) downloadFile(ctx context.Context, b CellBackup, file *peerpb.BackupSnapshot_File, path string) error {
	if err := r.checkFreeSpace(file.Size); err != nil {
		return err
	}
	expected := storage.CheckpointFile{Name: file.Name, Size: file.Size, Checksum: file.Checksum}
	return b.readFile(ctx, file, func(content io.Reader) error {
		return r.Engine.WriteCheckpointFile(path, expected, content)
	})
}

// ClockStep holds the times of two consecutive entries.
type ClockStep struct {
	From, To cell.EntryTime
}

// EndsAfter reports whether the second entry is later than instant. It is also later than a first
// entry at exactly instant if its clock is behind.
func (s ClockStep) EndsAfter(instant WallTime) bool {
	from, to := NewWallTime(s.From.Wall), NewWallTime(s.To.Wall)
	return to > instant || (from == instant && to != instant)
}

// MeasureSkip returns by how much the wall clock must have jumped to pass instant within s. Cell time
// is monotonic, but stands still without a leader, so an election counts as a jump too.
func (s ClockStep) MeasureSkip(instant time.Time) time.Duration {
	return max(instant.Sub(s.From.Wall)-(s.To.Cell-s.From.Cell), 0)
}
