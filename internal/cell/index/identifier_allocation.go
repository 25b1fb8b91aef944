package index

import "math/rand/v2"

const (
	// maxIdentifierLead is one second of Scope.MinIdentifier, which is less than any recovery takes.
	maxIdentifierLead = 1_000_000
	maxIdentifierStep = 1 << 24
)

// allocateIdentifier returns a number above last and at least minimum. If a wrong clock has left
// last far above minimum, then minimum does not exceed the numbers of lost writes, and a
// recovered bucket would count through them again. The step is therefore random.
func allocateIdentifier(last, minimum uint64) uint64 {
	if minimum > 0 && last > minimum+maxIdentifierLead {
		return last + 1 + rand.Uint64N(maxIdentifierStep)
	}
	return max(last+1, minimum)
}
