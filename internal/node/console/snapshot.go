package console

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// Snapshot is the state that the page shows.
type Snapshot struct {
	Status  *cellindexv1.RegionStatus
	Reports status.Reports
	// Operations are the drains, reservations and moves that are running.
	Operations []Activity
}

// Activity is a running operation or recovery.
type Activity struct {
	Kind, Subject, State string
	// TotalCount is 0 if the progress is unknown.
	DoneCount, TotalCount int64
}

// TakeSnapshot asks every node, and the control cell if it serves.
func TakeSnapshot(ctx context.Context, pool *transport.Pool, routingMap *routing.Map, observer string) (Snapshot, error) {
	if routingMap == nil {
		return Snapshot{}, errors.New("this node is not part of a region yet")
	}
	reports := status.CollectReports(ctx, pool, routingMap)
	snapshot := Snapshot{Status: status.Evaluate(routingMap, reports), Reports: reports}
	snapshot.Status.Observer = observer
	if control := snapshot.Status.Control; control.Serving {
		leader, _ := routingMap.Node(control.Leader)
		var err error
		if snapshot.Operations, err = fetchOperations(ctx, pool, leader.Address); err != nil {
			snapshot.Operations = []Activity{{Kind: "control cell", Subject: leader.Name, State: err.Error()}}
		}
	}
	return snapshot, nil
}

func fetchOperations(ctx context.Context, pool *transport.Pool, address string) ([]Activity, error) {
	connection, err := pool.Get(address)
	if err != nil {
		return nil, err
	}
	operations, err := cellindexv1.NewAdminServiceClient(connection).ListOperations(ctx, &cellindexv1.ListOperationsRequest{})
	if err != nil {
		return nil, err
	}
	moves, err := cellindexv1.NewMoveServiceClient(connection).ListMoves(ctx, &cellindexv1.ListMovesRequest{})
	return append(describeOperations(operations), describeMoves(moves.GetMoves())...), err
}

func describeOperations(response *cellindexv1.ListOperationsResponse) (activities []Activity) {
	if response.Automation.GetPaused() {
		activities = append(activities, Activity{Kind: "automation", State: "paused"})
	}
	if count := response.PendingRepairCount; count > 0 {
		activities = append(activities, Activity{Kind: "repair", Subject: fmt.Sprintf("%d cells", count), State: "pending"})
	}
	for _, operation := range response.Operations {
		if operation.State != cellindexv1.Operation_RUNNING {
			continue
		}
		subjects := slices.Concat(operation.Nodes, operation.Cells)
		activity := Activity{Kind: status.FormatEnum(operation.Kind), Subject: subjects[0], State: strings.Join(operation.Obstacles, "; ")}
		if len(subjects) > 1 {
			activity.Subject += fmt.Sprintf(" and %d more", len(subjects)-1)
		}
		if operation.Kind != cellindexv1.Operation_MAINTENANCE {
			activity.DoneCount, activity.TotalCount = int64(operation.DoneCount), int64(operation.TotalCount)
		}
		activities = append(activities, activity)
	}
	return activities
}

func describeMoves(moves []*cellindexv1.Move) (activities []Activity) {
	for _, move := range moves {
		if move.EndTime != nil {
			continue
		}
		state := status.FormatEnum(move.State)
		if move.Bucket != "" {
			state += " " + move.Account + "/" + move.Bucket
		}
		activities = append(activities, Activity{
			Kind: "move", Subject: move.Source + " to " + move.Destination, State: state + " (" + move.Reason + ")",
			DoneCount: move.CopiedRecordCount, TotalCount: move.RecordCount,
		})
	}
	return activities
}
