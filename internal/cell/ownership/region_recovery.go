package ownership

import (
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// RecoverAll is Recover for each cell of a region in turn, while none serves. The states can
// be of different times. It refuses states of which none has a complete copy of some key.
func RecoverAll(states []ReplicaState, routes []routing.Route) ([]Recovery, error) {
	var hasCopy spanTable[bool]
	for _, state := range states {
		for _, stored := range state.listCompleteCopies() {
			hasCopy.update(stored.span, func(isStored *bool) { *isStored = true })
		}
	}
	for _, row := range hasCopy.listRows() {
		if !row.facts {
			return nil, fmt.Errorf("no cell has a complete copy of span %v", row.span)
		}
	}
	states = slices.Clone(states)
	recoveries := make([]Recovery, len(states))
	for i, state := range states {
		recovery, err := Recover(state, Evidence{Routes: routes, Stopped: slices.Concat(states[:i], states[i+1:])})
		if err != nil {
			return nil, err
		}
		recoveries[i], states[i].State, states[i].Receipts = recovery, recovery.State, nil
	}
	return recoveries, nil
}
