package control

import (
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// encodeBackup returns the part of state that operators have set and that no cell
// records. It travels in the routing map, so every node stores it. It omits
// progress, each step of which would otherwise create a version of the map.
func encodeBackup(state *peerpb.ControlState) ([]byte, error) {
	backup := state.CloneVT()
	backup.Revision, backup.Moves, backup.PendingCells = 0, nil, nil
	backup.Operations = slices.DeleteFunc(
		backup.Operations, func(operation *cellindexv1.Operation) bool { return !isRunning(operation) },
	)
	for _, operation := range backup.Operations {
		operation.DoneCount = 0
	}
	return backup.MarshalVT()
}

// restoreBackup returns the state that routingMap carries, or the default state if it has none.
func restoreBackup(routingMap *routing.Map) (*peerpb.ControlState, error) {
	if len(routingMap.ControlBackup()) == 0 {
		return newState(routingMap, MinReplicaCount), nil
	}
	state := &peerpb.ControlState{}
	if err := state.UnmarshalVT(routingMap.ControlBackup()); err != nil {
		return nil, fmt.Errorf("decode the control backup of routing map %v: %w", routingMap.Version(), err)
	}
	// An addition continues only with the cells that it has created.
	for _, operation := range state.Operations {
		if !changesCells(operation) {
			continue
		}
		operation.Cells = slices.DeleteFunc(operation.Cells, func(name string) bool {
			id, err := routing.ParseCellID(name)
			return err != nil || routingMap.CellNodes(id) == nil
		})
		operation.TotalCount = uint32(len(operation.Cells))
		if operation.TotalCount == 0 {
			operation.State = cellindexv1.Operation_CANCELED
		}
	}
	return state, nil
}
