package requestlimit

import (
	"crypto/tls"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// minCallerDivisor gives each caller that part of a budget, whatever the others hold.
const minCallerDivisor = 32

// Caller identifies the connections of one certificate. It is empty without TLS, where
// every caller has every permission and so has no share of its own.
type Caller string

// IdentifyCaller takes nil for a connection without TLS.
func IdentifyCaller(state *tls.ConnectionState) Caller {
	if state == nil || len(state.PeerCertificates) == 0 {
		return ""
	}
	return Caller(state.PeerCertificates[0].Signature)
}

// callerTable divides half of a Budget among the callers of requests that have no other share.
// A caller may hold as much as is still free in that half.
type callerTable struct {
	mutex     sync.Mutex
	costs     map[Caller]int64
	totalCost int64
}

// addCost adds to a request of caller that has heldCost. A request is never refused for its own cost.
func (t *callerTable) addCost(caller Caller, heldCost, added, capacity int64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	otherCost := t.costs[caller] - heldCost
	if added > 0 && otherCost > max(capacity/2-t.totalCost, capacity/minCallerDivisor) {
		return cellindexv1.Errorf(cellindexv1.Error_OVERLOADED,
			"other requests of this certificate hold %d MiB of the server's %d MiB", otherCost>>20, capacity>>20)
	}
	if t.costs == nil {
		t.costs = make(map[Caller]int64)
	}
	addCost(t.costs, caller, added)
	t.totalCost += added
	return nil
}

// AttachCaller makes Grow count against the share of caller, until DetachCaller or Release.
func (r *Reservation) AttachCaller(caller Caller) { r.caller = caller }

// DetachCaller is for a complete data call, which then counts for its account.
func (r *Reservation) DetachCaller() {
	if r.callerCost > 0 {
		_ = r.addCallerCost(-r.callerCost) // Only an increase can fail.
	}
	r.caller = ""
}

func (r *Reservation) addCallerCost(added int64) error {
	if r.caller == "" {
		return nil
	}
	err := r.budget.callers.addCost(r.caller, r.callerCost, added, r.budget.capacity)
	if err == nil {
		r.callerCost += added
	}
	return err
}
