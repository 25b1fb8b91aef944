package client

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
)

// minClockJump exceeds the usual delay of a reply. It identifies another clock if Reply.clock_id is 0.
const minClockJump = time.Second

// spanOwner is a cell that has answered as the owner of a span.
type spanOwner struct {
	cell CellID
	// clock is that of the latest reply.
	clock atomic.Pointer[spanClock]
	// mayBeSplit is set before clock jumps. The keys may then be in several spans with different
	// clocks, so each call asks for its span, and gets a new spanOwner.
	mayBeSplit atomic.Bool
}

// spanClock relates the client's time to the span's, which stands still while its cell has no leader.
type spanClock struct {
	// id is the Reply.clock_id for which offset holds, and historyID is the history of that clock.
	id, historyID uint64
	// offset is the span's time minus the client's time at the latest reply.
	offset atomic.Int64
}

func (c *spanClock) convertTime(clientTime time.Duration) int64 {
	return int64(clientTime) + c.offset.Load()
}

func (o *spanOwner) observeTime(reply *callpb.Reply, now time.Duration) {
	offset := reply.SpanTime - int64(now)
	if clock := o.clock.Load(); clock != nil {
		isSameClock := clock.id == reply.ClockId && clock.historyID == reply.HistoryId
		if isSameClock && time.Duration(offset-clock.offset.Load()).Abs() < minClockJump {
			clock.offset.Store(offset)
			return
		}
		o.mayBeSplit.Store(true)
	}
	clock := &spanClock{id: reply.ClockId, historyID: reply.HistoryId}
	clock.offset.Store(offset)
	o.clock.Store(clock)
}

// estimateTime converts a time of the client to span time.
func (o *spanOwner) estimateTime(clientTime time.Duration) int64 {
	return o.clock.Load().convertTime(clientTime)
}

type confirmedRoute struct {
	span  routing.Span
	owner *spanOwner
}

// alternativeRoute is a cell that may own keys in a span of the routing map.
type alternativeRoute struct {
	span routing.Span
	cell CellID
	// mappedEpoch is 0 unless the current map names cell as the owner or as the destination of a move.
	mappedEpoch uint64
}

// routeTable chooses the cell for a position.
//
// A route that a cell has confirmed is replaced only by another cell's
// confirmation. The routing map supplies the first guess and the alternatives
// when a route fails, so a wrong map cannot break a route that works.
type routeTable struct {
	hasher routing.Hasher
	maps   *mapstore.Store
	// firstMap is the last resort for a key without a confirmed route.
	firstMap *routing.Map

	mutex sync.RWMutex
	// confirmed is sorted, and its spans are disjoint.
	confirmed []confirmedRoute
}

func newRouteTable(maps *mapstore.Store) *routeTable {
	firstMap := maps.Current()
	return &routeTable{hasher: firstMap.Hasher(), maps: maps, firstMap: firstMap}
}

// lookupOwner returns the most likely cell of position. The owner is nil if no cell has confirmed it.
func (t *routeTable) lookupOwner(position routing.Position) (CellID, *spanOwner) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if index := t.searchLocked(position); index < len(t.confirmed) && t.confirmed[index].span.Contains(position) {
		owner := t.confirmed[index].owner
		return owner.cell, owner
	}
	return t.maps.Current().Lookup(position).Cell, nil
}

// searchLocked returns the index of the first route that ends after position.
func (t *routeTable) searchLocked(position routing.Position) int {
	return sort.Search(len(t.confirmed), func(i int) bool {
		return t.confirmed[i].span.End().Compare(position) > 0
	})
}

// confirmOwner records that cell answered as the owner of span.
func (t *routeTable) confirmOwner(span routing.Span, cell CellID, reply *callpb.Reply, now time.Duration) *spanOwner {
	owner := &spanOwner{cell: cell}
	owner.observeTime(reply, now)
	replacements := []confirmedRoute{{span, owner}}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	start := t.searchLocked(span.Start())
	end := start
	for ; end < len(t.confirmed) && t.confirmed[end].span.Overlaps(span); end++ {
		for _, remainder := range t.confirmed[end].span.Subtract(span) {
			replacements = append(replacements, confirmedRoute{remainder, t.confirmed[end].owner})
		}
	}
	slices.SortFunc(replacements, func(a, b confirmedRoute) int { return routing.CompareStarts(a.span, b.span) })
	t.confirmed = slices.Replace(t.confirmed, start, end, replacements...)
	return owner
}

// findAlternative returns the route to try for position after chosenCell has led to failedCell,
// directly or by redirects. Repeated calls cycle through all candidates. The cell is
// failedCell only if there is no other.
func (t *routeTable) findAlternative(position routing.Position, chosenCell, failedCell CellID) alternativeRoute {
	likelyCell, _ := t.lookupOwner(position)
	mapped := t.maps.Current().Lookup(position)
	candidates := make([]CellID, 0, 4)
	firstCell := t.firstMap.Lookup(position).Cell
	for _, cell := range [...]CellID{likelyCell, mapped.Cell, mapped.MoveDestination, firstCell} {
		if cell != routing.ControlCell && !slices.Contains(candidates, cell) {
			candidates = append(candidates, cell)
		}
	}
	index := (slices.Index(candidates, chosenCell) + 1) % len(candidates)
	if candidates[index] == failedCell {
		index = (index + 1) % len(candidates)
	}
	alternative := alternativeRoute{span: mapped.Span, cell: candidates[index]}
	if alternative.cell == mapped.Cell || alternative.cell == mapped.MoveDestination {
		alternative.mappedEpoch = uint64(mapped.Epoch)
	}
	return alternative
}
