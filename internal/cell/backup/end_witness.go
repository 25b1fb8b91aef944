package backup

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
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

// A store that is rolled back as a whole looks intact, so nodes outside each cell record its last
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

// getEndMark returns the fields of a mark that end records. end can be nil.
func getEndMark(end *peerpb.BackupEnd) mark {
	return mark{
		position:         position{end.GetIncarnation(), end.GetIndex()},
		releasedCellTime: time.Duration(end.GetReleasedCellTime()),
		releasedTime:     wallTime(end.GetReleasedTime()),
	}
}

// offeredEnd is an end that a leader has reported, or that the node has listed.
type offeredEnd struct {
	*peerpb.BackupEnd
	isListed bool
}

// mergeInto returns the record that replaces known, which can be nil.
func (o offeredEnd) mergeInto(known *peerpb.BackupEnd) *peerpb.BackupEnd {
	earlier, later := getEndMark(known), getEndMark(o.BackupEnd)
	hasAdvanced, witnesses := later.isAfter(earlier.position), o.Witnesses
	if known == nil || known.EnableTime != o.EnableTime {
		// A listing takes its EnableTime from a routing map, which can be outdated.
		if known != nil && o.EnableTime < known.EnableTime && (o.isListed || !hasAdvanced) {
			return known
		}
		if o.isListed {
			witnesses = nil
		}
		return newBackupEnd(o.EnableTime, later, witnesses)
	}
	if o.isListed && (!hasAdvanced || len(known.Witnesses) > 0) {
		witnesses = known.Witnesses
	}
	if !hasAdvanced {
		earlier, later = later, earlier
	}
	return newBackupEnd(o.EnableTime, mergeMarks([]mark{earlier, later}), witnesses)
}

// endStore holds the latest end that the node knows of each cell's backup. It is safe for concurrent use.
type endStore struct {
	file atomicfile.ChecksummedFile
	// mutex serializes the changes of table, which answers queries even if file cannot be written.
	mutex sync.Mutex
	table atomic.Pointer[peerpb.BackupEndTable]
	// writeSlot guards file and storedTable, which is its content.
	writeSlot   *semaphore.Weighted
	storedTable *peerpb.BackupEndTable
}

// openEndStore returns an empty store together with an error if file is unreadable.
func openEndStore(file atomicfile.ChecksummedFile) (*endStore, error) {
	table := &peerpb.BackupEndTable{}
	store := &endStore{file: file, writeSlot: semaphore.NewWeighted(1), storedTable: table}
	store.table.Store(table)
	content, err := file.ReadContent()
	if errors.Is(err, os.ErrNotExist) {
		return store, nil
	}
	return store, errors.Join(err, table.UnmarshalVT(content))
}

func (s *endStore) mergeEnds(ends map[uint32]offeredEnd) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := &peerpb.BackupEndTable{Ends: map[uint32]*peerpb.BackupEnd{}}
	maps.Copy(next.Ends, s.table.Load().Ends)
	for id, end := range ends {
		next.Ends[id] = end.mergeInto(next.Ends[id])
	}
	s.table.Store(next)
}

// addEnds merges each of ends into the record of its cell. The records are durable if it returns nil.
func (s *endStore) addEnds(ctx context.Context, ends map[uint32]offeredEnd) error {
	s.mergeEnds(ends)
	if err := s.writeSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.writeSlot.Release(1)
	next := s.table.Load()
	if next.EqualVT(s.storedTable) {
		return nil
	}
	content, err := next.MarshalVT()
	if err == nil {
		err = s.file.WriteContent(content)
	}
	if err == nil {
		s.storedTable = next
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
		if err := s.ends.addEnds(ctx, map[uint32]offeredEnd{request.CellId: {BackupEnd: request.End}}); err != nil {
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
	ends, selector := map[uint32]offeredEnd{}, newEndWitnessSelector(routingMap)
	for _, witnessed := range routingMap.DataCells() {
		witnesses := listNodeNames(selector.SelectWitnesses(witnessed.ID))
		if !slices.Contains(witnesses, s.config.NodeName) {
			continue
		}
		listingContext, cancel := context.WithTimeout(ctx, markListingTimeout)
		marks, listingErr := stored.openCell(witnessed.ID).listMarks(listingContext)
		cancel()
		if err = errors.Join(err, listingErr); len(marks) > 0 {
			end := newBackupEnd(getEnableUnixTime(settings), mergeMarks(marks), witnesses)
			ends[uint32(witnessed.ID)] = offeredEnd{BackupEnd: end, isListed: true}
		}
	}
	return errors.Join(err, s.ends.addEnds(ctx, ends))
}

func newBackupEnd(enableTime int64, marked mark, witnesses []string) *peerpb.BackupEnd {
	return &peerpb.BackupEnd{
		EnableTime: enableTime, Incarnation: marked.incarnation, Index: marked.index, Witnesses: witnesses,
		ReleasedCellTime: int64(marked.releasedCellTime), ReleasedTime: int64(marked.releasedTime),
	}
}

func listNodeNames(nodes []routing.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}
