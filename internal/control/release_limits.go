package control

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// grantTimeout is short, because a node answers without I/O, and the next round repeats a lost grant.
const grantTimeout = time.Second

// Each cell has its own peerpb.ReleaseRecord, because each change of the state would also change the routing map.
//
// Invariant: no cell learns of a limit before its record has it. See package locationcheck.
var releaseRecordKeyPrefix = []byte{0x02, 'l'}

func encodeCellKey(prefix []byte, id routing.CellID) []byte {
	return binary.BigEndian.AppendUint32(slices.Clone(prefix), uint32(id))
}

func readReleaseRecord(reader kv.Reader, id routing.CellID) (*peerpb.ReleaseRecord, error) {
	record := &peerpb.ReleaseRecord{}
	value, _, err := reader.Get(encodeCellKey(releaseRecordKeyPrefix, id))
	return record, errors.Join(err, record.UnmarshalVT(value))
}

type releaseGrant = peerpb.GrantReleaseLimitsRequest_Grant

// grantReleaseLimits commits the requested limits in one entry, and makes one call to the node of each leader.
func (r *region) grantReleaseLimits(ctx context.Context) error {
	requesting := slices.DeleteFunc(slices.Clone(r.listDataCells()), func(observed *status.CellView) bool {
		limits := observed.Leader.GetCell().GetReleaseLimit()
		// A dispute can return an old copy of a span to a cell that has missed the handover of one of its buckets.
		if !r.hasLatestHandovers(observed) {
			return true
		}
		// A cell whose garbage is paused requests no limit, but a split needs is_region_upgraded.
		knowsUpgrade := limits.GetCommitted().GetIsRegionUpgraded()
		return limits == nil || (limits.RequestedCellTime == nil && knowsUpgrade &&
			limits.Committed.GetEffectiveControlEpoch() >= r.controlEpoch())
	})
	// Without the quorum, the reports can lack the fence of a recovery that could not reach this control cell.
	if len(requesting) == 0 || r.mapQuorumErr != nil {
		return nil
	}
	var grantsByNode map[string][]*releaseGrant
	err := r.log.Execute(ctx, func(transaction kv.Transaction) error {
		grantsByNode = map[string][]*releaseGrant{}
		for _, observed := range requesting {
			grant := &releaseGrant{
				CellId: uint32(observed.ID), Incarnation: observed.Leader.Incarnation,
				Term: observed.Leader.Status.GetTerm(),
				Limit: &peerpb.ReleaseLimit{
					ControlEpoch: r.controlEpoch(), CellTime: observed.Leader.Cell.ReleaseLimit.RequestedCellTime,
					IsRegionUpgraded: true,
				},
			}
			if isRecorded, err := recordGrant(transaction, grant); err != nil {
				return err
			} else if isRecorded {
				grantsByNode[observed.Status.Leader] = append(grantsByNode[observed.Status.Leader], grant)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	hasNoGrant := func(node routing.Node) bool { return grantsByNode[node.Name] == nil }
	nodes := slices.DeleteFunc(r.routingMap.Nodes(), hasNoGrant)
	peer.CallAll(ctx, r.Pool, nodes, grantTimeout, func(
		ctx context.Context, node routing.Node, connection *grpc.ClientConn,
	) (*peerpb.GrantReleaseLimitsResponse, error) {
		request := &peerpb.GrantReleaseLimitsRequest{RegionId: r.routingMap.RegionID(), Grants: grantsByNode[node.Name]}
		return peerpb.NewCellBackupServiceClient(connection).GrantReleaseLimits(ctx, request)
	})
	return nil
}

// recordGrant returns false if a later incarnation than that of grant has been announced or has received a limit.
func recordGrant(transaction kv.Transaction, grant *releaseGrant) (bool, error) {
	id, limit := routing.CellID(grant.CellId), grant.Limit.CellTime
	record, err := readReleaseRecord(transaction, id)
	if err != nil || grant.Incarnation < max(record.MinIncarnation, record.Incarnation) {
		return false, err
	}
	if limit == nil {
		return true, nil
	}
	if grant.Incarnation > record.Incarnation {
		record.Incarnation, record.CellTime, record.Term = grant.Incarnation, *limit, grant.Term
	}
	record.CellTime, record.Term = max(record.CellTime, *limit), max(record.Term, grant.Term)
	return true, writeRecord(transaction, encodeCellKey(releaseRecordKeyPrefix, id), record)
}

// CloseReleaseLimit implements peerpb.ControlServiceServer. It does not wait for a round, which a lost node can delay.
func (c *Controller) CloseReleaseLimit(
	ctx context.Context, request *peerpb.CloseReleaseLimitRequest,
) (*peerpb.ReleaseRecord, error) {
	current := c.leader.Load()
	if current == nil {
		return nil, newNotLeaderError()
	}
	id := routing.CellID(request.CellId)
	// The command can still run after Execute has failed, so record must not be a named result.
	var record *peerpb.ReleaseRecord
	err := current.log.Execute(ctx, func(transaction kv.Transaction) (err error) {
		record, err = readReleaseRecord(transaction, id)
		if err != nil || request.MinIncarnation <= record.MinIncarnation {
			return err
		}
		record.MinIncarnation = request.MinIncarnation
		return writeRecord(transaction, encodeCellKey(releaseRecordKeyPrefix, id), record)
	})
	if err != nil {
		return nil, newNotLeaderError()
	}
	record.ControlEpoch = current.loadedEpoch
	return record, nil
}

func (r *region) hasLatestHandovers(observed *status.CellView) bool {
	return observed.Leader.GetCell().GetRetention().GetHandovers().EqualVT(r.state.GetRetention().GetHandovers())
}
