package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A withdrawal is a drain or removal of data nodes, or a removal of cells. Each is
// safe by itself, but many concentrate the data on few nodes. Over
// maxUnconfirmedFraction of either within withdrawalWindow need a confirmation.
const (
	maxUnconfirmedFraction = 0.4
	withdrawalWindow       = time.Hour
)

// withdrawal is what one operation takes out of the region.
type withdrawal struct {
	record *peerpb.Withdrawal
	// count includes the earlier withdrawals of the window, before which the region had initialCount.
	count, initialCount int
}

// describeNodeWithdrawal ignores control-only nodes, and nodes that are drained already.
func describeNodeWithdrawal(r *region, nodes []string) withdrawal {
	var active []string
	ignored := union(r.listControlOnlyNodes(), r.state.ExcludedNodes)
	for _, node := range r.routingMap.Nodes() {
		if !containsSorted(ignored, node.Name) {
			active = append(active, node.Name)
		}
	}
	slices.Sort(active)
	taken := intersect(nodes, active)
	earlier := subtract(listWithdrawn(r.state, (*peerpb.Withdrawal).GetNodes), active)
	return withdrawal{&peerpb.Withdrawal{Nodes: taken}, len(taken) + len(earlier), len(active) + len(earlier)}
}

func describeCellWithdrawal(r *region, cells []string) withdrawal {
	earlier := slices.DeleteFunc(listWithdrawn(r.state, (*peerpb.Withdrawal).GetCells), func(name string) bool {
		id, _ := routing.ParseCellID(name)
		return r.findCell(id) != nil
	})
	activeCount := len(r.listDataCells())
	return withdrawal{&peerpb.Withdrawal{Cells: cells}, len(cells) + len(earlier), activeCount + len(earlier)}
}

func listWithdrawn(state *peerpb.ControlState, getNames func(*peerpb.Withdrawal) []string) (names []string) {
	for _, record := range state.Withdrawals {
		if !isExpired(record) {
			names = union(names, getNames(record))
		}
	}
	return names
}

func isExpired(record *peerpb.Withdrawal) bool {
	return time.Since(time.Unix(record.Time, 0)) > withdrawalWindow
}

// needsConfirmation exempts a single node or cell, whose count would confirm nothing.
func (w withdrawal) needsConfirmation() bool {
	return !w.isEmpty() && w.count > 1 && float64(w.count) > maxUnconfirmedFraction*float64(w.initialCount)
}

func (w withdrawal) isEmpty() bool { return len(w.record.Nodes)+len(w.record.Cells) == 0 }

func (w withdrawal) checkConfirmation(operation *cellindexv1.Operation, confirmedCount uint32) error {
	if !w.needsConfirmation() || int(confirmedCount) == w.count {
		return nil
	}
	noun := "data nodes"
	if len(w.record.Cells) > 0 {
		noun = "cells"
	}
	message := fmt.Sprintf("%d of %d %s would leave the region within an hour, which is over %.0f%%",
		w.count, w.initialCount, noun, 100*maxUnconfirmedFraction)
	return newRefusal(message, &cellindexv1.Refusal{
		RequiredConfirmedCount: uint32(w.count),
		ExposureBefore:         operation.ExposureBefore,
		ExposureAfter:          operation.ExposureAfter,
	})
}

func (w withdrawal) addToState(state *peerpb.ControlState, operation *cellindexv1.Operation) {
	if w.isEmpty() {
		return
	}
	w.record.Time = time.Now().Unix()
	state.Withdrawals = append(slices.DeleteFunc(state.Withdrawals, isExpired), w.record)
	if w.needsConfirmation() {
		state.ExpectedExposure = cmp.Or(state.ExpectedExposure, operation.ExposureBefore.BucketFraction)
	}
}
