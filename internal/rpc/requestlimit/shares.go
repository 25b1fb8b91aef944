package requestlimit

import (
	"context"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// A cell is stalled if it has requests, and none has ended within maxRequestAge for that long.
const maxRequestAge = 2 * time.Second

// Destination identifies what a decoded request waits for.
type Destination struct {
	// Cell gets the first attempt. It may redirect the request to MappedCell.
	Cell, MappedCell cellindexv1.CellID
}

// cellShare and accountShare group the requests that share a limit.
type cellShare struct {
	destination Destination
	isLarge     bool
}

type accountShare struct {
	cellShare
	account string
}

// shareTable divides a Budget among the cells and accounts for which requests wait.
//
// Small requests have a quarter of the capacity and large ones half, so that together they stay within
// the limit of Grow. An account may hold as much for one cell as is still free in its class, and a cell twice
// as much. So memory remains for the others, however long the calls of a lost cell wait. For a cell that is not
// stalled, the memory of stalled cells counts as free, so their loss does not lower its limits.
type shareTable struct {
	mutex        sync.Mutex
	cellCosts    map[cellShare]int64
	accountCosts map[accountShare]int64
	// classCosts is indexed by isLarge.
	classCosts map[bool]int64
	// progressTimes has the keys of cellCosts.
	progressTimes map[cellShare]time.Time
}

// admitRequest adds cost to share, unless that is beyond its limit. An empty share admits any request.
func (t *shareTable) admitRequest(share accountShare, cost, capacity int64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	classCapacity := capacity / 4
	if share.isLarge {
		classCapacity = capacity / 2
	}
	free := classCapacity - t.classCosts[share.isLarge]
	if !t.hasRoomLocked(share, free) &&
		(t.isStalledLocked(share.cellShare) || !t.hasRoomLocked(share, free+t.sumStalledCostsLocked(share.isLarge))) {
		return false
	}
	if t.cellCosts == nil {
		t.cellCosts, t.accountCosts = make(map[cellShare]int64), make(map[accountShare]int64)
		t.classCosts, t.progressTimes = make(map[bool]int64), make(map[cellShare]time.Time)
	}
	if t.cellCosts[share.cellShare] == 0 {
		t.progressTimes[share.cellShare] = time.Now()
	}
	t.addCostLocked(share, cost)
	return true
}

func (t *shareTable) hasRoomLocked(share accountShare, free int64) bool {
	free = max(free, 0)
	return t.accountCosts[share] <= free && t.cellCosts[share.cellShare] <= 2*free
}

func (t *shareTable) isStalledLocked(share cellShare) bool {
	return time.Since(t.progressTimes[share]) > maxRequestAge
}

func (t *shareTable) sumStalledCostsLocked(isLarge bool) (sum int64) {
	for share, cost := range t.cellCosts {
		if share.isLarge == isLarge && t.isStalledLocked(share) {
			sum += cost
		}
	}
	return sum
}

func (t *shareTable) removeRequest(share accountShare, cost int64, age time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addCostLocked(share, -cost)
	if t.cellCosts[share.cellShare] == 0 {
		delete(t.progressTimes, share.cellShare)
	} else if age < maxRequestAge {
		t.progressTimes[share.cellShare] = time.Now()
	}
}

func (t *shareTable) addCostLocked(share accountShare, cost int64) {
	addCost(t.cellCosts, share.cellShare, cost)
	addCost(t.accountCosts, share, cost)
	addCost(t.classCosts, share.isLarge, cost)
}

// addCost keeps only nonzero entries in costs.
func addCost[K comparable](costs map[K]int64, key K, cost int64) {
	if sum := costs[key] + cost; sum != 0 {
		costs[key] = sum
	} else {
		delete(costs, key)
	}
}

type reservationKey struct{}

// WithReservation returns the context in which the request of reservation is executed.
func WithReservation(ctx context.Context, reservation *Reservation) context.Context {
	return context.WithValue(ctx, reservationKey{}, reservation)
}

// FindReservation returns the argument of WithReservation, or nil.
func FindReservation(ctx context.Context) *Reservation {
	reservation, _ := ctx.Value(reservationKey{}).(*Reservation)
	return reservation
}

// AssignShare counts r for account and destination until Release, or returns OVERLOADED.
// Calls after a successful one have no effect, and may be concurrent.
func (r *Reservation) AssignShare(destination Destination, account string) error {
	if r.shareCost > 0 || r.cost == 0 {
		return nil
	}
	return r.replaceShare(destination, account)
}

// MoveShare counts r for destination instead, or returns OVERLOADED and changes nothing. It must not be concurrent
// with another method of r.
func (r *Reservation) MoveShare(destination Destination) error {
	if r.shareCost == 0 || r.share.destination == destination {
		return nil
	}
	return r.replaceShare(destination, r.share.account)
}

func (r *Reservation) replaceShare(destination Destination, account string) error {
	share := accountShare{cellShare{destination, r.cost > maxSmallCost}, account}
	if !r.budget.shares.admitRequest(share, r.cost, r.budget.capacity) {
		return cellindexv1.Errorf(cellindexv1.Error_OVERLOADED,
			"the requests that wait for %v have used up their share of the server's %d MiB",
			destination.Cell, r.budget.capacity>>20)
	}
	if r.shareCost > 0 {
		r.budget.shares.removeRequest(r.share, r.shareCost, time.Since(r.shareTime))
	}
	r.share, r.shareCost, r.shareTime = share, r.cost, time.Now()
	return nil
}
