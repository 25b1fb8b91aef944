package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage/blob"
)

const (
	// shipInterval bounds the writes that are lost with every replica, and sets the
	// number of requests to the store.
	shipInterval         = time.Second
	settingsPollInterval = 500 * time.Millisecond
	// A segment ends with the entry that reaches maxSegmentEffectsSize or maxSegmentTableCount.
	maxSegmentEffectsSize = 8 << 20
	maxSegmentTableCount  = 16
	// maxRetentionWithoutProgress bounds the ingested tables that the log keeps for a failed store.
	maxRetentionWithoutProgress = 10 * time.Minute
)

var errGap = errors.New("the replica no longer has an entry that the backup lacks")

// runShippers follows the backup URL in the cell's settings until the term ends.
func (s *Service) runShippers(t *term) {
	for ; t.ctx.Err() == nil; concurrent.Sleep(t.ctx, settingsPollInterval) {
		url := t.leader.Retention.Settings().GetBackupUrl()
		if url == "" {
			continue
		}
		tracker := &progress{leader: t.leader, url: url}
		region, err := OpenRegion(url, s.config.GetRegionID())
		tracker.updateState(func(state *progressState) { state.logFailure = err })
		if err != nil {
			continue
		}
		running := t.leader.Replica()
		current := shipper{
			term:       t,
			service:    s,
			replica:    running,
			leadership: position{running.Descriptor().Incarnation, running.TermState().Term},
			archive:    region.openCell(t.cell),
			progress:   tracker,
		}
		current.run(t.ctx)
		region.Close()
		t.leader.Retention.SetBackupProgress(cell.BackupProgress{})
	}
}

// shipper writes a cell's backup to one URL during one term. It reads the replica's log and
// checkpoints, so no call waits for it.
type shipper struct {
	*term
	service *Service
	replica *replica.Replica
	// leadership has the Raft term in place of an index.
	leadership position
	archive    archive
	progress   *progress
	// lastSuccessTime is when the log in the store was last complete.
	lastSuccessTime time.Time
}

func (s *shipper) isCurrent(ctx context.Context) bool {
	return ctx.Err() == nil && s.leader.Retention.Settings().BackupUrl == s.progress.url
}

func (s *shipper) run(ctx context.Context) {
	s.replica.RetainLog(1)
	defer s.replica.RetainLog(0)
	for s.lastSuccessTime = time.Now(); s.isCurrent(ctx); concurrent.Sleep(ctx, shipInterval) {
		err := s.runAttempt(ctx)
		if !s.isCurrent(ctx) {
			return
		}
		if s.progress.getState().logFailure == nil {
			s.service.config.Logger.Warn("backup is interrupted", "cell", s.archive.cell, "error", err)
		}
		s.progress.updateState(func(state *progressState) { state.logFailure = err })
		if time.Since(s.lastSuccessTime) > maxRetentionWithoutProgress || s.service.IsDiskFull() {
			s.replica.RetainLog(0)
		}
	}
}

// runAttempt continues from the state of the store, until an error or a change of the URL.
func (s *shipper) runAttempt(ctx context.Context) error {
	if err := s.resumeLog(ctx); err != nil {
		return err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.leader.Go(&tasks, func() { s.runSnapshots(ctx) })
	for ticks := time.Tick(shipInterval); s.isCurrent(ctx); {
		// A move waits for the backup of its activation.
		_, ownershipChanged := s.leader.Ownership()
		if err := s.shipLog(ctx); err != nil {
			return err
		}
		select {
		case <-ticks:
		case <-ownershipChanged:
		case <-ctx.Done():
		}
	}
	return nil
}

// resumeLog extends the newest chain. If the replica's log does not reach back to its end,
// it leaves a gap, and the backup needs a snapshot.
func (s *shipper) resumeLog(ctx context.Context) error {
	newest, err := s.archive.findChain(ctx, endOfTime)
	if err != nil && !errors.Is(err, ErrNotRestorable) {
		return err
	}
	if newest.snapshot.incarnation > s.leadership.incarnation {
		return fmt.Errorf("the backup has incarnation %d, expected at most %d",
			newest.snapshot.incarnation, s.leadership.incarnation)
	}
	startIndex, _ := s.store.Applied()
	// Every later checkpoint then has a wall time, and so has the next segment.
	if err := s.leader.LogTime(ctx); err != nil {
		return err
	}
	if newest.snapshot.incarnation == s.leadership.incarnation {
		s.progress.updateState(func(state *progressState) {
			state.snapshot, state.lastIndex, state.logSize = &newest.snapshot, newest.lastIndex, newest.logSize
			state.lastTime = cell.EntryTime{Wall: newest.lastTime.toTime()}
		})
		if err := s.shipLog(ctx); !errors.Is(err, errGap) {
			return err
		}
	}
	s.replica.RetainLog(startIndex + 1)
	s.progress.updateState(func(state *progressState) { state.snapshot, state.lastIndex = nil, startIndex })
	// A store that refuses writes fails here, before a checkpoint has cost a flush.
	return s.shipLog(ctx)
}

// shipLog writes the entries that the replica has applied and synced.
func (s *shipper) shipLog(ctx context.Context) error {
	appliedIndex, _ := s.store.Applied()
	for {
		next, err := s.readSegment(appliedIndex)
		if err != nil {
			return err
		}
		if len(next.Entries) == 0 {
			s.lastSuccessTime = time.Now()
			return nil
		}
		if err := concurrent.ForEach(ctx, maxConcurrentRequests, next.tables, s.uploadTable); err != nil {
			return err
		}
		if err := s.archive.log.writeMessage(ctx, next.name.String(), &next.BackupSegment); err != nil {
			return err
		}
		s.replica.RetainLog(next.name.index + 1)
		s.progress.updateState(func(state *progressState) {
			state.lastIndex, state.lastTime, state.logFailure = next.name.index, next.lastTime, nil
			state.logSize += next.name.size
		})
	}
}

// segment is a run of entries on its way to the store.
type segment struct {
	peerpb.BackupSegment
	name        segmentName
	lastTime    cell.EntryTime
	effectsSize int
	tables      []loggedTable
}

type loggedTable struct {
	entry position
	table kv.Table
}

func (s *segment) addEntry(effects kv.Batch) {
	s.Entries, s.name.position = append(s.Entries, effects), s.name.next()
	s.effectsSize += len(effects)
	s.name.size += int64(len(effects))
	for _, table := range effects.Tables() {
		s.tables = append(s.tables, loggedTable{s.name.position, table})
		s.name.size += table.Size
	}
}

func (s *segment) isFull() bool {
	return s.effectsSize >= maxSegmentEffectsSize || len(s.tables) >= maxSegmentTableCount
}

// findLastTime decodes only the last entry that has a time.
func (s *segment) findLastTime() error {
	for i := len(s.Entries) - 1; i >= 0; i-- {
		logged, err := cell.ParseEntryTime(s.Entries[i])
		if err != nil || logged.Cell != 0 {
			s.lastTime, s.name.time = logged, newWallTime(logged.Wall)
			return err
		}
	}
	return nil
}

// readSegment returns the next entries that the store lacks, up to about lastIndex.
func (s *shipper) readSegment(lastIndex uint64) (*segment, error) {
	shipped := s.progress.getState()
	next := &segment{lastTime: shipped.lastTime}
	next.FirstIndex = shipped.lastIndex + 1
	next.name.position, next.name.firstIndex = position{s.leadership.incarnation, shipped.lastIndex}, next.FirstIndex
	for next.name.index < lastIndex && !next.isFull() {
		page, err := s.replica.ReadEffects(next.name.index + 1)
		if errors.Is(err, replica.ErrTruncated) {
			return nil, errGap
		}
		if err != nil {
			return nil, err
		}
		if len(page) == 0 {
			break
		}
		for _, effects := range page {
			if !next.isFull() {
				next.addEntry(effects)
			}
		}
	}
	return next, next.findLastTime()
}

func (s *shipper) uploadTable(ctx context.Context, _ int, logged loggedTable) error {
	file, err := s.store.Tables().Open(logged.table)
	if err != nil {
		return fmt.Errorf("%w: %w", errGap, err)
	}
	defer file.Close()
	name, size := formatTableName(logged.entry, logged.table), logged.table.Size
	return s.archive.tables.writeBlob(ctx, name, blob.Content{Source: file, Size: size})
}
