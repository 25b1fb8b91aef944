package ownership

import "slices"

// Revert returns the recovery that replaces the data of current by that of archived, an earlier
// state of the same cell. Unlike Recover, it changes no owner, and is refused if it would have to.
func Revert(current, archived *State) (Recovery, error) {
	for _, state := range []*State{current, archived} {
		if len(state.ListMoves())+len(state.Disputes) > 0 {
			return Recovery{}, newRefusal("%v or its archive has an unfinished move or dispute", state.Cell)
		}
	}
	haveSameOwner := func(a, b Record) bool { return a.Span == b.Span && a.Epoch == b.Epoch }
	if !slices.EqualFunc(current.ListOwned(), archived.ListOwned(), haveSameOwner) {
		return Recovery{}, newRefusal("a span has moved to or from %v since it was archived", current.Cell)
	}
	next := current.clone()
	for _, record := range archived.ListOwned() {
		next.setRecord(record) // Its time offset refers to the archive's cell time.
	}
	return Recovery{State: next}, nil
}
