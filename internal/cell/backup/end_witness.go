package backup

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A store that is rolled back as a whole looks intact, so nodes outside each cell record the position of its last
// mark. They get it from the leader, and also list the marks, because a leader of protocol version 3 sends nothing.

const (
	maxEndRecordInterval = time.Minute
	// endRecordsPerWindow keeps a record after every state whose garbage the cell can have released.
	endRecordsPerWindow = 16
	minEndPollInterval  = time.Second
)

// GetEndRecordInterval returns the time between two records of the end of a cell's backup.
func GetEndRecordInterval(settings *cellindexv1.RetentionSettings) time.Duration {
	return min(settings.GetRestoreWindow().AsDuration()/endRecordsPerWindow, maxEndRecordInterval)
}

// newEndWitnessSelector avoids the nodes of the control cell, which has its own record.
func newEndWitnessSelector(routingMap *routing.Map) routing.WitnessSelector {
	return routingMap.NewWitnessSelector(routingMap.CellNodes(routing.ControlCell))
}

func getEnableUnixTime(settings *cellindexv1.RetentionSettings) int64 {
	return settings.GetBackupEnableTime().AsTime().UnixNano()
}

func getEndPosition(end *peerpb.BackupEnd) position {
	return position{end.GetIncarnation(), end.GetIndex()}
}

// endStore holds the latest end that the node knows of each cell's backup. It is safe for concurrent use.
type endStore struct {
	file atomicfile.ChecksummedFile
	// writeSlot serializes the changes of table, which equals the content of file.
	writeSlot *semaphore.Weighted
	table     atomic.Pointer[peerpb.BackupEndTable]
}

// openEndStore returns an empty store together with an error if file is unreadable.
func openEndStore(file atomicfile.ChecksummedFile) (*endStore, error) {
	store, table := &endStore{file: file, writeSlot: semaphore.NewWeighted(1)}, &peerpb.BackupEndTable{}
	store.table.Store(table)
	content, err := file.ReadContent()
	if errors.Is(err, os.ErrNotExist) {
		return store, nil
	}
	return store, errors.Join(err, table.UnmarshalVT(content))
}

// addEnds durably stores each of ends that has a later position or a later backup than the record of its cell.
func (s *endStore) addEnds(ctx context.Context, ends map[uint32]*peerpb.BackupEnd) error {
	if err := s.writeSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.writeSlot.Release(1)
	current := s.table.Load()
	next := &peerpb.BackupEndTable{Ends: map[uint32]*peerpb.BackupEnd{}}
	maps.Copy(next.Ends, current.Ends)
	for id, end := range ends {
		known := current.Ends[id]
		if getEndPosition(end).isAfter(getEndPosition(known)) || end.EnableTime > known.GetEnableTime() {
			next.Ends[id] = end
		}
	}
	if maps.Equal(next.Ends, current.Ends) {
		return nil
	}
	content, err := next.MarshalVT()
	if err == nil {
		err = s.file.WriteContent(content)
	}
	if err == nil {
		s.table.Store(next)
	}
	return err
}

// ExchangeBackupEnd implements peerpb.CellBackupServiceServer.
func (s *Service) ExchangeBackupEnd(
	ctx context.Context, request *peerpb.ExchangeBackupEndRequest,
) (*peerpb.ExchangeBackupEndResponse, error) {
	if actual := s.config.GetRegionID(); actual != request.RegionId {
		return nil, status.Errorf(codes.FailedPrecondition, "region ID is %q, expected %q", request.RegionId, actual)
	}
	if request.End != nil {
		if err := s.ends.addEnds(ctx, map[uint32]*peerpb.BackupEnd{request.CellId: request.End}); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
	}
	return &peerpb.ExchangeBackupEndResponse{End: s.ends.table.Load().Ends[request.CellId]}, nil
}

// PollEnds records the last marks of the cells that the node witnesses, until ctx ends.
func (s *Service) PollEnds(ctx context.Context) {
	var routingMap *routing.Map
	var settings *cellindexv1.RetentionSettings
	var pollTime time.Time
	for concurrent.Sleep(ctx, minEndPollInterval) {
		if current := s.config.GetMap(); current != routingMap {
			routingMap, settings = current, peerpb.ReadSettings(current.ControlBackup()).Retention
		}
		if settings.GetBackupUrl() == "" || time.Since(pollTime) < GetEndRecordInterval(settings) {
			continue
		}
		pollTime = time.Now()
		if err := s.recordStoredEnds(ctx, routingMap, settings); err != nil {
			// The leaders report a store that fails.
			s.config.Logger.Debug("failed to record the ends of the witnessed backups", "error", err)
		}
	}
}

func (s *Service) recordStoredEnds(
	ctx context.Context, routingMap *routing.Map, settings *cellindexv1.RetentionSettings,
) error {
	stored, err := s.OpenRegion(settings.BackupUrl, routingMap.RegionID())
	if err != nil {
		return err
	}
	defer stored.Close()
	isSelf := func(node routing.Node) bool { return node.Name == s.config.NodeName }
	ends, selector := map[uint32]*peerpb.BackupEnd{}, newEndWitnessSelector(routingMap)
	for _, witnessed := range routingMap.DataCells() {
		if !slices.ContainsFunc(selector.SelectWitnesses(witnessed.ID), isSelf) {
			continue
		}
		listingContext, cancel := context.WithTimeout(ctx, markListingTimeout)
		marks, listingErr := stored.openCell(witnessed.ID).listMarks(listingContext)
		cancel()
		if err = errors.Join(err, listingErr); len(marks) > 0 {
			ends[uint32(witnessed.ID)] = newBackupEnd(settings, mergeMarks(marks).position)
		}
	}
	return errors.Join(err, s.ends.addEnds(ctx, ends))
}

func newBackupEnd(settings *cellindexv1.RetentionSettings, marked position) *peerpb.BackupEnd {
	return &peerpb.BackupEnd{
		EnableTime: getEnableUnixTime(settings), Incarnation: marked.incarnation, Index: marked.index,
	}
}
