package admission

import (
	"strings"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// allowanceLifetime is the time in which an unused allowance pays its debt and becomes full.
	allowanceLifetime = (unusedAllowanceSeconds + 2) * time.Second
	// maxGenerationLength bounds the memory of the default limit. An account gets a full allowance early
	// only if that many others have called since its last call.
	maxGenerationLength = 1 << 15
)

// allowanceKey separates the reads that a replica answers as a follower. Clients report those to
// the leader, which the same replica may have become by then.
type allowanceKey struct {
	account        string
	cell           routing.CellID
	isFollowerRead bool
}

// allowanceTable holds the allowances that have been used in the last two generations. The zero value is empty.
type allowanceTable struct {
	current, previous map[allowanceKey]*allowance
	// startTime is that of the current generation.
	startTime time.Time
}

// findAllowance returns a full allowance for a new key.
func (t *allowanceTable) findAllowance(key allowanceKey, now time.Time) *allowance {
	if found := t.current[key]; found != nil {
		return found
	}
	found := t.previous[key]
	if found == nil {
		found = new(allowance)
	}
	if len(t.current) >= maxGenerationLength || now.Sub(t.startTime) >= allowanceLifetime {
		t.current, t.previous, t.startTime = map[allowanceKey]*allowance{}, t.current, now
	}
	key.account = strings.Clone(key.account) // It may share the memory of its request.
	t.current[key] = found
	return found
}
