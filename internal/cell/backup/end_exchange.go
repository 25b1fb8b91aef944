package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// endCallTimeout exceeds the longest backoff of a transport.Pool.
	endCallTimeout          = 2 * time.Second
	maxFallbackWitnessCount = 32
)

// endExchange calls ExchangeBackupEnd for one cell.
type endExchange struct {
	pool       *transport.Pool
	routingMap *routing.Map
	cell       routing.CellID
	enableTime int64
	witnesses  []routing.Node
	// members are the nodes of the cell.
	members []string
}

func newEndExchange(
	pool *transport.Pool, routingMap *routing.Map, id routing.CellID, settings *cellindexv1.RetentionSettings,
) endExchange {
	witnesses := newEndWitnessSelector(routingMap).SelectWitnesses(id)
	members := listNodeNames(routingMap.CellNodes(id))
	return endExchange{pool, routingMap, id, getEnableUnixTime(settings), witnesses, members}
}

// listRecordKeepers returns the BackupEnd.Witnesses of a report. It names the members if there is no witness,
// because an empty list means that a node has not seen the cell run.
func (x endExchange) listRecordKeepers() []string {
	if len(x.witnesses) == 0 {
		return x.members
	}
	return listNodeNames(x.witnesses)
}

// callNodes offers end, which can be nil. It returns the records by node name, with nil for a node that
// has answered without one of the same backup.
func (x endExchange) callNodes(
	ctx context.Context, nodes []routing.Node, end *peerpb.BackupEnd,
) map[string]*peerpb.BackupEnd {
	request := &peerpb.ExchangeBackupEndRequest{RegionId: x.routingMap.RegionID(), CellId: uint32(x.cell), End: end}
	return peer.CallAll(ctx, x.pool, nodes, endCallTimeout,
		func(ctx context.Context, node routing.Node, connection *grpc.ClientConn) (*peerpb.BackupEnd, error) {
			// A witness that has just restarted must not count as silent in a query.
			option := grpc.WaitForReady(end == nil && slices.Contains(x.witnesses, node))
			response, err := peerpb.NewCellBackupServiceClient(connection).ExchangeBackupEnd(ctx, request, option)
			if err == nil && (response.End == nil || response.End.EnableTime != x.enableTime) {
				return nil, nil //nolint:nilnil // The node has answered.
			}
			return response.GetEnd(), err
		})
}

// listMissingMajority returns the witnesses that fail hasRecord, or nil if they are a minority.
func listMissingMajority(witnesses []string, hasRecord func(name string) bool) []string {
	missing := slices.DeleteFunc(slices.Clone(witnesses), hasRecord)
	if 2*len(missing) < len(witnesses) {
		return nil
	}
	return missing
}

// listSilentWitnesses returns nothing if records has those of most witnesses, or if the region has no witness.
func (x endExchange) listSilentWitnesses(records map[string]*peerpb.BackupEnd) []string {
	return listMissingMajority(listNodeNames(x.witnesses), func(name string) bool { return records[name] != nil })
}

// listMissingWitnesses returns the nodes whose records are needed to exclude a rollback. Witnesses that have not seen
// the cell run can have listed a rolled-back store, so their predecessors must answer too.
func (x endExchange) listMissingWitnesses(records map[string]*peerpb.BackupEnd) []string {
	hasSeenCell := func(name string) bool { return len(records[name].GetWitnesses()) > 0 }
	lateWitnesses := listMissingMajority(listNodeNames(x.witnesses), hasSeenCell)
	if silent := x.listSilentWitnesses(records); len(silent) > 0 || len(lateWitnesses) == 0 {
		return silent
	}
	var latest *peerpb.BackupEnd
	for _, name := range slices.Sorted(maps.Keys(records)) {
		if hasSeenCell(name) && (latest == nil || getEndMark(records[name]).isAfter(getEndMark(latest).position)) {
			latest = records[name]
		}
	}
	if latest != nil {
		isOutside := func(name string) bool { return !slices.Contains(x.members, name) }
		if !slices.ContainsFunc(latest.Witnesses, isOutside) {
			return nil // The cell had no witness.
		}
		return listMissingMajority(latest.Witnesses, hasSeenCell)
	}
	unreachable := slices.DeleteFunc(listNodeNames(x.routingMap.Nodes()), func(name string) bool {
		_, hasAnswered := records[name]
		return hasAnswered || slices.Contains(x.members, name)
	})
	if len(unreachable) > 0 {
		return unreachable
	}
	return lateWitnesses
}

// reportEnd offers end to the witnesses, and to a sample of all nodes unless most witnesses store it.
// It can reach no node, because a cell must not depend on others.
func (x endExchange) reportEnd(ctx context.Context, end *peerpb.BackupEnd) {
	if len(x.witnesses) > 0 && x.listSilentWitnesses(x.callNodes(ctx, x.witnesses, end)) == nil {
		return
	}
	nodes := x.routingMap.Nodes()
	var sample []routing.Node
	for chunk := range slices.Chunk(nodes, len(nodes)/maxFallbackWitnessCount+1) {
		sample = append(sample, chunk[int(x.cell)%len(chunk)])
	}
	x.callNodes(ctx, sample, end)
}

// runEndReports reports a mark before the garbage that it releases is delivered. It also reports the first mark
// with each set of witnesses, which shows them that the cell runs, even if it is idle or its garbage is paused.
func (s *shipper) runEndReports(ctx context.Context) {
	var exchange endExchange
	var reportedKeepers []string
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.endReportRequests:
		}
		settings, state := s.leader.Retention.Settings(), s.progress.getState()
		if !s.isCurrent(ctx) {
			continue
		}
		released, reported := state.releasedCellTime, state.reportedCellTime
		isDue := released != nil && (reported == nil || *released-*reported >= GetEndRecordInterval(settings))
		if routingMap := s.service.config.GetMap(); routingMap != nil && (isDue || routingMap != exchange.routingMap) {
			exchange = newEndExchange(s.service.config.Pool, routingMap, s.cell, settings)
			if keepers := exchange.listRecordKeepers(); isDue || !slices.Equal(keepers, reportedKeepers) {
				exchange.reportEnd(ctx, newBackupEnd(exchange.enableTime, state.marked, keepers))
				reportedKeepers = keepers
			}
		}
		if isDue && ctx.Err() == nil {
			s.progress.updateState(func(state *progressState) { state.reportedCellTime = released })
		}
	}
}

// RecordedEnd is what the region knows, outside the store, of the end of a cell's backup.
type RecordedEnd struct {
	position position
	// marks have the recorded releases, which the marks of a leader that continues a rolled-back store can lack.
	marks []mark
	// silentWitnesses is set unless most witnesses have answered with a record. The record of the control cell
	// cannot replace theirs, because no delivery waits for it.
	silentWitnesses []string
}

// FetchRecordedEnd returns the latest of controlRecord, which can be nil, and the records of all nodes.
// Call it before the marks are listed, so that a new mark cannot look like a lost one.
func FetchRecordedEnd(
	ctx context.Context, pool *transport.Pool, routingMap *routing.Map, id routing.CellID,
	settings *cellindexv1.RetentionSettings, controlRecord *peerpb.BackupEnd,
) RecordedEnd {
	exchange := newEndExchange(pool, routingMap, id, settings)
	records := exchange.callNodes(ctx, routingMap.Nodes(), nil)
	recorded := RecordedEnd{
		position: getEndMark(controlRecord).position, silentWitnesses: exchange.listMissingWitnesses(records),
	}
	for _, record := range records {
		m := getEndMark(record)
		if recorded.marks = append(recorded.marks, m); m.isAfter(recorded.position) {
			recorded.position = m.position
		}
	}
	return recorded
}

// checkReached fails if the store, which ends at stored, has had a later mark.
func (r RecordedEnd) checkReached(stored position) error {
	if !r.position.isAfter(stored) {
		return nil
	}
	return fmt.Errorf("the backup store has lost its record of the log and the releases up to "+
		"entry %d of incarnation %d", r.position.index, r.position.incarnation)
}

// checkWitnessed fails if r can lack the evidence of a rollback.
func (r RecordedEnd) checkWitnessed() error {
	if len(r.silentWitnesses) == 0 {
		return nil
	}
	return fmt.Errorf("a rollback of the backup store cannot be excluded, because %s did not answer with a record "+
		"from the time when the cell ran (start those nodes with this release, if they can return)",
		strings.Join(r.silentWitnesses, ", "))
}

// NewRecordedEnd takes the record of the control cell, which can be nil.
func NewRecordedEnd(controlRecord *peerpb.BackupEnd) RecordedEnd {
	return RecordedEnd{position: getEndMark(controlRecord).position}
}
